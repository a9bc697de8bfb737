"""judge.py RECORD: checks a record against the promises, with no code of the product."""

import bisect
import collections
import itertools
import sys

import judge_options
import record
from history import LANES, History, steps_in
from judge_barriers import barriers, meetings
from judge_gates import excluded, exclusions, promotions
from judge_reads import Reads

ALARMS = {
    "crash": "a client raised",
    "hung": "a client hung",
    "stuck": "P5 the job did not resume",
    "no_reshard": "a reshard never ended",
    "window": "more than `window` steps are unacknowledged",
}
BOUNDS = {"lockstep": [0], "async": [None], "auto": range(3, 9), "auto:1-4": range(1, 5)}


def alarms(history):
    for kind, rule in ALARMS.items():
        yield from ((rule, *found) for found in history.every(kind))
    for who, closed in history.every("closed"):
        if closed["pending"]:
            yield "close() left a ticket pending", who, closed
    yield from (("replicas differ", it) for it in history.events if it["kind"] == "divergence")


def steps(history):
    for lane, held in enumerate(steps_in(history.final)):
        pushes, due = (
            history.pushes[lane],
            {it["seq"] for it in history.lines[history.eras[-1]][lane]},
        )
        for seq in sorted(due - held):
            yield "P1 an acknowledged step is lost", lane, pushes[seq]
        for seq in sorted(held - due):
            yield "P3 a dropped or undone step is applied", lane, pushes.get(seq, seq)
        for era, lines in history.lines.items():
            sure = [it for it in lines[lane] if history.is_sure(era, lane, it)]
            for earlier, later in itertools.pairwise(sure):
                if earlier["clock"] >= later["clock"]:
                    yield "P1 a name's clocks do not rise", lane, earlier, later
        for join in history.of(f"worker{lane}", "join"):
            before = [it for it in history.lines[join["era"]][lane] if it["seq"] < join["seq"]]
            if join["cursor"] != (before[-1]["cursor"] if before else -1):
                yield "the cursor is not the last saved step's", lane, join
    for look in history.looks:
        keys = look.get("bits", [])
        if look.get("odd") or 2 * len({key >> 1 for key in keys}) != len(keys):
            yield "P1/P3 a step is applied twice, or on some shards only", look


def items(history):
    for era, lines in history.lines.items():
        sources = collections.defaultdict(lambda: collections.defaultdict(list))
        for lane, step in [(it, step) for it in LANES for step in lines[it]]:
            for item in step.get("items", []):
                sources[step["source"]][item].append((history.is_sure(era, lane, step), step["t"]))
        for source, trained in sources.items():
            if twice := [item for item, its in trained.items() if sum(it[0] for it in its) > 1]:
                yield "an item or batch is trained twice", source, era, twice[:9]
            if source.startswith("l") and list(trained) != list(range(len(trained))):
                yield "a list's batches are not saved in order", source, era, list(trained)
        for who, end in history.every("end"):
            if end["era"] == end["era0"] == era:
                history.counts["loops ended"] += 1
                trained = sources[end["source"]].items()
                done = {item for item, its in trained if any(it[1] < end["t"] for it in its)}
                for command, source, kept_out in excluded(history):
                    if source == end["source"] and command["t0"] < end["t"]:
                        done |= kept_out
                if missing := sorted(set(range(end["n"])) - done):
                    yield "a loop ended with an item untrained", who, end, missing[:9]


def assignments(history):
    for lane in LANES:
        who = f"worker{lane}"
        begun, done = {it["n"]: it for it in history.of(who, "assign0")}, history.of(who, "assign1")
        done = [it for it in done if it["era"] == begun[it["n"]]["era"]]
        refused = history.of(who, "assign_refused")
        for look in history.looks:
            seen = look["reg"][lane]
            due = (it["n"] for it in done if it["t"] < look["t0"] and it["era"] == look["era"])
            is_early = any(it and (it not in begun or begun[it]["t"] > look["t1"]) for it in seen)
            if min(seen) < max(due, default=0) or is_early:
                yield "an assign is lost, or overtaken by an earlier one", lane, seen, look
            if any(it["t"] < look["t0"] and it["n"] in seen for it in refused):
                yield "a refused assign is applied", lane, look


def extras(history):
    (final,) = history.of("final0", "extras")
    held = dict(zip(final["keys"], final["counts"], strict=True))
    for _, step in history.every("extra"):
        history.counts[f"steps of the crowd {step['state']}"] += 1
        count, is_saved = held.get(step["key"], 0), step["state"] == "saved"
        if count != is_saved and (count or step["era"] == history.eras[-1]):
            yield "P1/P3 a step of the crowd is not applied as its ticket says", step, count


def dial(history):
    """A step reads no value that its worker has overwritten, or seen a rank at a barrier do so."""
    ended, done = {0: 0}, [[] for _ in LANES]
    for lane in LANES:
        begun = {it["n"]: it for it in history.of(f"worker{lane}", "assign0")}
        for end in history.of(f"worker{lane}", "assign1"):
            ended[end["n"] * len(LANES) + lane] = end["t"]
            if end["era"] == begun[end["n"]]["era"]:
                done[lane].append(dict(end, t0=begun[end["n"]]["t"]))
    known = {f"worker{lane}": list(done[lane]) for lane in LANES}
    for who, passed, lane, came in meetings(history):
        known[who] += [dict(it, t=passed["t"]) for it in done[lane] if it["t"] < came][-1:]
    for who, read in history.every("read"):
        later = (history.spans[era][0] for era in history.eras if era > read["era"])
        if read["coarse"] or any(began < read["t"] for began in later):
            continue
        due = (it["t0"] for it in known[who] if it["t"] < read["t0"] and it["era"] == read["era"])
        newest = max(due, default=0)
        if any(ended.get(value, newest) < newest for value in read["dial"]):
            yield "a step reads what an assign has overwritten", who, read


def table_options(history):
    erasures = [dict(it, era=history.era_at(it["v"])) for it in history.of("operator0", "erase")]
    pushes = {
        judge_options.step_id(lane, seq): step
        for lane in LANES
        for seq, step in history.pushes[lane].items()
    }
    counts, done = history.counts, [it["args"] for it in history.commands if it["out"]]
    counts["erasures"] = sum(it["done"] for it in erasures)
    counts["optimizers replaced"] = sum("--reset-state" in words for words in done)
    counts["large rounds"] = sum(bool(it["flood"] and it["saved"]) for it in pushes.values())
    looks = [look for look in history.looks if "held" in look]
    origins = {era: look for era, look in history.origins.items() if "held" in look}
    moves = [dict(it, done=True) for it in history.of("faults0", "reshard1")]
    (start,) = history.of("declare0", "declared")
    return judge_options.judge(
        looks, pushes, erasures, origins, counts, sizes=start, reshards=moves
    )


def reshards(history):
    ended = history.of("faults0", "reshard1")
    history.counts["hosts lost for good"] = len(history.of("faults0", "lost"))
    for begin, end in itertools.zip_longest(history.of("faults0", "reshard0"), ended):
        if not end:
            yield "a reshard never ended", begin
            continue
        history.counts[
            "reshards" if end["wanted"] == begin["wanted"] else "reshards abandoned"
        ] += 1
        if end["shards"] != end["wanted"]:
            yield "the job has other shards than its reshard reported", begin, end


def gate(history):
    begins = history.every("begin")
    crowd = [it for _, it in history.every("extra") if it["state"] == "saved"]
    for era, lines in history.lines.items():
        saved = [(it["clock"], it["t"]) for line in lines for it in line if it["saved"]]
        saved += [(it["clock"], it["pushed"]) for it in crowd if it["era"] == era]
        saved.sort()
        pushed = [0, *itertools.accumulate((time for _, time in saved), max)]
        for who, begin in begins:
            if begin["era"] == era and begin["bound"] is not None:
                owed = bisect.bisect_left(saved, (begin["clock"] - begin["bound"],))
                if pushed[owed] > begin["t"]:
                    yield "P3 a clock began before an owed step was pushed", who, begin


def changes(history, verb, field, first):
    """Returns the first step of each clock."""
    given = [it for it in history.commands if it["args"][0] == verb]
    done, by_clock = [it for it in given if it["out"]], {}
    history.counts[f"changes of {verb}"] = len(done)
    for who, begin in history.every("begin"):
        if verb == "lr" and any(t0 - 1 < begin["t"] < t1 + 1 for t0, t1 in history.spans.values()):
            continue
        if (other := by_clock.setdefault(begin["clock"], begin)) is not begin:
            if other[field] != begin[field]:
                yield f"P4 two values of {verb} at one clock", who, begin, other
            continue
        start = {"args": [verb, first], "t0": 0, "out": {"version": 0}}
        last = next((it for it in done[::-1] if it["out"]["boundary"] <= begin["clock"]), start)
        if begin["era"] > last["out"]["version"]:
            continue  # It is the checkpoint's.
        unsure = [it for it in given if not it["out"] and last["t0"] < it["t0"] < begin["t"]]
        words = [it["args"][1] for it in (last, *unsure)]
        if not any(begin[field] in (BOUNDS.get(word) or [int(word)]) for word in words):
            yield f"P4 the {verb} is not the one announced", who, begin, words
    return by_clock


def modes_and_rates(history):
    yield from changes(history, "lr", "lr", "1")
    by_clock = yield from changes(history, "mode", "bound", "auto")
    for look in history.looks:
        begin = by_clock.get(look["rclock"]) if look["kind"] in ("observe", "snapshot") else None
        if begin and begin["t"] < look["t0"] and begin["bound"] != look["rbound"]:
            yield f"P4 {look['kind']} reports another mode than its clock's", look, begin


def status(history):
    acked = [it["acked"] for pushes in history.pushes for it in pushes.values() if not it["light"]]
    for command in history.commands if len(history.eras) == 1 else []:
        report = command["out"] if command["args"][0] == "status" else None
        due = sum(time < command["t0"] - 1 for time in acked)
        if report and report["can_commit"] and report["examples"] < due:
            yield "status counts too few examples", command


def outages(history):
    timeouts, freezes = history.every("timeout"), history.of("faults0", "frozen")
    history.counts["timeouts"] = len(timeouts)
    for down in history.of("faults0", "down"):
        history.counts["outages"] += 1
        for who, wait in timeouts:
            names_it = "shard 0" in wait["msg"] or "coordinator" in wait["msg"]
            if down["t0"] + 1.5 < wait["t"] < down["t"] and not names_it:
                yield "P5 a wait does not name the shard", who, wait
        for step in (step for pushes in history.pushes for step in pushes.values()):
            if down["t0"] < step["t"] and step["acked"] < down["t"]:
                yield "P5 acknowledged without a majority", step
    for who, wait in timeouts:
        overlapping = (it for it in freezes if it["t0"] < wait["t"] and wait["t0"] < it["t"])
        has_own_limit = wait["op"] in ("connect", "cursor")
        is_excused = has_own_limit or any(who in it["who"] for it in overlapping)
        if wait["t"] - wait["t0"] > wait["limit"] + 1 and not is_excused:
            yield f"P5 a wait outlasted its timeout: {wait['op']}", who, wait


RULES = steps, items, assignments, table_options, gate, modes_and_rates, status, barriers, outages
RULES += (reshards, extras, dial, exclusions, promotions)


def judged(records):
    history = History(records)
    history.counts["faults"] = len(history.of("faults0", "fault"))
    if history.final:
        Reads(history).judge()  # It gives each look its era.
    else:
        history.breach("the job gave no final state")
    for rule in (alarms, *RULES) if history.final else (alarms,):
        for breach in rule(history):
            history.breach(*breach)
    return history


def report(records):
    history = judged(records)
    print(", ".join(f"{name}: {count}" for name, count in sorted(history.counts.items())))
    for rule, cases in history.breaches.items():
        print(f"BREACH {rule}: {len(cases)}", *cases[:2], sep="\n    ")
    print("FAIL" if history.breaches else "PASS")
    return not history.breaches


if __name__ == "__main__":
    sys.exit(not report(record.load(sys.argv[1])))
