"""plants.py RECORD: forges one error at a time, which the judge must find by the right rule.

The record must pass as it is, and be of a whole run with no rollback.
"""

import sys

import judge
import record
from judge_options import CLAMP, MAX_NORM, OLD, weight
from record import WORKERS, token

PLANTS = []


def found_by(rule):
    return lambda plant: PLANTS.append((plant, rule))


class Forgery:
    def __init__(self, folder):
        self.records = record.load(folder)
        self.final = self.records["final0"][-1]
        self.options = self.final["options"]
        self.early = self.each("look", "observer0")[20]["cells"][0][1]
        self.saved = self.late("fate", state="saved")
        self.erasure = self.late("erase", "operator0", lambda it: it["keys"], done=True)

    def each(self, k, who=None, **fields):
        entries = self.records[who] if who else [it for its in self.records.values() for it in its]
        return [it for it in entries if it["k"] == k and fields.items() <= it.items()]

    def late(self, k, who="worker0", test=lambda _: True, **fields):
        found = list(filter(test, self.each(k, who, **fields)))
        return found[len(found) * 9 // 10]

    def read(self):
        def fits(read):
            return read["bound"] and read["cells"] and read["cells"][0][0] == "audit"

        return self.late("read", test=fits, previewed=False)

    def command(self, verb):
        return self.late("cli", "operator0", lambda it: it["args"][0] == verb and it["out"])

    def marks(self):
        return self.read()["cells"][0][1]


@found_by("an acknowledged step is lost")
def lost(it):
    it.final["bits"] = [key for key in it.final["bits"] if key >> 1 != it.saved["seq"]]


@found_by("on some shards only")
def torn(it):
    it.final["bits"].remove(it.saved["seq"] * 2)


@found_by("no prefix")
def doubled(it):
    it.final["cells"][0][1][0] += 1
    it.final["cells"][0][1][1] += token(0, it.saved["seq"])


@found_by("a dropped or undone step")
def dropped_but_applied(it):
    it.saved["state"] = "dropped"


@found_by("staler than its bound")
def stale(it):
    it.marks()[2:4] = it.early[2:4]


@found_by("its own acknowledged step")
def own_step_missing(it):
    it.marks()[0:2] = it.early[0:2]


@found_by("below its min_clock")
def high_minimum(it):
    it.read()["min"] += 30


@found_by("no prefix")
def garbled(it):
    it.marks()[3] += 1


@found_by("the version that it reports")
def high_version(it):
    it.read()["v"] += 400


@found_by("a preview where none may be")
def unasked_preview(it):
    it.read().update(style="plain", previewed=True)


@found_by("another clock or bound")
def misreported_mode(it):
    it.read()["rbound"] = 77


@found_by("the mode is not the one announced")
def other_mode(it):
    for begin in it.each("begin", clock=it.read()["clock"]):
        begin["bound"] = 77


@found_by("lr")
def other_rate(it):
    it.late("begin")["lr"] = 0.5


@found_by("a clock began before")
def open_gate(it):
    it.late("begin", test=lambda begin: begin["bound"])["t"] -= 20


@found_by("observe lacks a step")
def stale_observer(it):
    it.late("look", "observer0", kind="observe")["cells"][0][1] = it.early


@found_by("wait lacks a step")
def stale_follower(it):
    it.each("look", kind="wait")[5]["t0"] += 20


@found_by("not one version")
def torn_snapshot(it):
    it.late("look", "observer0", kind="snapshot")["reg"][0][0] -= 1


@found_by("a version's keys")
def short_export(it):
    del it.late("look", "operator0", kind="export")["bits"][:2]


@found_by("an assign is lost")
def lost_assignment(it):
    it.final["reg"] = [[0] * 8] * WORKERS


@found_by("the cursor")
def other_cursor(it):
    it.late("join")["cursor"] += 1


@found_by("trained twice")
def repeated_item(it):
    for push in it.each("push", source="e0")[:30]:
        push["items"].append(7)


@found_by("an item untrained")
def missed_item(it):
    for push in it.each("push", source="e0"):
        push["items"] = [item for item in push["items"] if item != 7]


@found_by("without a majority")
def saved_in_outage(it):
    it.records["faults0"].append({"k": "down", "t0": it.saved["t"] - 30, "t": it.saved["t"] + 1})


@found_by("a barrier opened")
def open_barrier(it):
    for passed in it.each("passed"):
        passed["n"] += 99


@found_by("outlasted its timeout")
def long_wait(it):
    wait = {"k": "timeout", "op": "read", "t0": 0, "t": 9, "limit": 2, "msg": ""}
    it.records["worker0"].append(wait)


@found_by("an erased id is still there")
def unerased(it):
    it.options["gone"] += it.erasure["keys"]


@found_by("applied in part")
def half_erased(it):
    it.erasure["done"] = False
    it.options["gone"].append(it.erasure["keys"][0])


@found_by("nobody erased")
def erased_too_much(it):
    it.options["gone"].pop()


@found_by("more than max_rows")
def overfull(it):
    it.options["churn"] = 151


@found_by("the newest rows are evicted")
def newest_evicted(it):
    it.options["sized"] = [key for key in it.options["sized"] if key % 8]


@found_by("a row of no saved step")
def stray_row(it):
    it.options["sized"][0] = 1 << 40


@found_by("a large round has lost keys")
def thin_flood(it):
    it.options["floods"] = [(name, count * 3 // 4) for name, count in it.options["floods"]]


@found_by("a saved weight is beyond")
def unclamped(it):
    it.options["extremes"][1] = CLAMP[1] + 0.001


@found_by("a step reads a weight beyond")
def unclamped_read(it):
    it.late("read", None, lambda read: read["extremes"], bits=32)["extremes"][2] = MAX_NORM * 1.02


@found_by("rounded more than")
def rounded_exact_push(it):
    it.options["errors"] = [error or 1e-4 for error in it.options["errors"]]


@found_by("a rounded read where")
def rounded_lockstep(it):
    it.late("read", None, bits="auto", bound=0)["rounded"] = True


@found_by("a rounded tower")
def tower_lacks_a_step(it):
    it.options["tower"][0] -= 1


@found_by("a large table is not the sum")
def increment_misses_a_write(it):
    it.each("look", "operator0", kind="export")[-1]["options"]["old"][1] -= weight(OLD + 5)


@found_by("a large table is not the sum")
def untouched_row_is_lost(it):
    it.options["old"][0] -= 1


@found_by("other shards than")
def reshard_has_not_moved(it):
    it.records["faults0"] += [
        {"k": "reshard0", "t": 0, "before": 3, "wanted": 2},
        {"k": "reshard1", "t": 0, "t0": 0, "wanted": 2, "shards": 3},
    ]


@found_by("a reshard never ended")
def reshard_hangs(it):
    it.records["faults0"].append({"k": "reshard0", "t": 0, "before": 3, "wanted": 2})


@found_by("from before a barrier")
def stale_after_barrier(it):
    for read in it.each("read"):
        if read["cells"]:
            read["cells"][0][1] = [0] * (2 * WORKERS)


@found_by("an assign has overwritten")
def stale_after_assign(it):
    assigned = it.each("assign1", "worker0")[0]["t"]
    it.late("read", test=lambda read: read["t0"] > assigned and read["dial"])["dial"].append(0)


@found_by("a step of the crowd")
def crowd_loses_a_step(it):
    step = {"k": "extra", "t": 0, "state": "saved", "key": 1, "era": 0, "clock": 0, "pushed": 0}
    it.records["crowd99"] = [step]


@found_by("hot and cold rows")
def warm_row_is_lost(it):
    it.options["warm"][0] -= weight(5)


@found_by("an excluded file is trained")
def exclusion_is_ignored(it):
    words, report = ["exclude", "e1", "files/2.txt"], {"excluded": ["files/2.txt"]}
    it.records["operator0"].append({"k": "cli", "t0": 0, "t": 0, "args": words, "out": report})


@found_by("an exclusion is forgotten")
def exclusion_is_lost(it):
    it.command("exclude")["out"]["excluded"] = []


@found_by("what is not promoted")
def gate_is_open(it):
    it.late("served", "gated0")["digests"]["fenced"] = ""


@found_by("another promotion")
def promotion_is_lost(it):
    report = {"can_commit": True, "examples": 1 << 40, "promoted": None}
    status = {"k": "cli", "t0": it.final["t"], "t": it.final["t"], "args": ["status"]}
    it.records["operator0"].append(status | {"out": report})


@found_by("two copies differ")
def follower_differs(it):
    for look in it.each("look", "follower0"):
        look.get("options", {}).get("digests", {})["fenced"] = ""


def main(folder):
    if not judge.report(record.load(folder)):
        return False
    missed = 0
    for plant, rule in PLANTS:
        plant(forgery := Forgery(folder))
        is_found = any(rule in it for it in judge.judged(forgery.records).breaches)
        print(f"{plant.__name__}: {'found' if is_found else 'MISSED'}", flush=True)
        missed += not is_found
    print(f"{len(PLANTS) - missed} of {len(PLANTS)} were found")
    return not missed


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1]))
