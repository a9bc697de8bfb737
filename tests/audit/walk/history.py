"""What a record says was saved.

A rollback begins an *era*, which is named by its version. In an era, a worker's *line* is its steps
in the checkpoint, and then those that were saved since.
"""

import bisect
import collections
import datetime
import math

from record import WORKERS

LANES = range(WORKERS)
BULKY = ("cells", "bits", "reg", "options", "held")


def steps_in(look):
    """By lane."""
    return [{(key >> 1) % (1 << 24) for key in look["bits"] if key >> 25 == it} for it in LANES]


def brief(detail):
    if isinstance(detail, dict):
        return str({key: value for key, value in detail.items() if key not in BULKY})
    return str(detail)


class History:
    def __init__(self, records):
        self.records = records
        self.breaches, self.counts = collections.defaultdict(list), collections.Counter()
        self.pushes = [self.pushes_of(f"worker{lane}") for lane in LANES]
        self.looks = [dict(look, who=who) for who, look in self.every("look")]
        self.final = next((look for look in self.looks if look["kind"] == "final"), None)
        self.commands = self.of("operator0", "cli")
        self.events = [
            dict(
                it["e"],
                t=datetime.datetime.fromisoformat(
                    it["e"]["time"].replace("Z", "+00:00")
                ).timestamp()
                - it["offset"],
            )
            for it in self.of("faults0", "event")
        ]
        if self.final:
            self.find_eras()
            self.find_lines()

    def of(self, who, kind):
        return [entry for entry in self.records.get(who, []) if entry["k"] == kind]

    def every(self, kind):
        return [(who, entry) for who in self.records for entry in self.of(who, kind)]

    def breach(self, rule, *details):
        self.breaches[rule].append(" ".join(map(brief, details))[:1100])

    def pushes_of(self, who):
        pushes = {it["seq"]: dict(it, state=None, acked=math.inf) for it in self.of(who, "push")}
        for fate in self.of(who, "fate"):
            acked = fate["t"] if fate["state"] == "saved" else math.inf
            pushes[fate["seq"]].update(state=fate["state"], acked=acked)
        first_tries = {}
        for seq, step in pushes.items():  # A list's batch that comes again keeps its cursor.
            batch = (step["source"], *step["items"]) if step.get("source", " ")[0] == "l" else seq
            step["cursor"] = first_tries.setdefault(batch, seq)
        self.counts.update(f"steps {it['state'] or 'unknown'}" for it in pushes.values())
        return pushes

    def find_eras(self):
        begun, ended = self.of("operator0", "rollback0"), self.of("operator0", "rollback1")
        self.counts["rollbacks"] = len(ended)
        eras = {it["era"] for kind in ("begin", "join", "end") for _, it in self.every(kind)}
        restores = [it for it in self.events if it["kind"] == "restore"]
        self.eras = sorted(
            {0, *eras, *(it["version"] for it in restores if "began" not in it["text"])}
        )
        self.origins, self.bases, self.spans = {}, {0: [set() for _ in LANES]}, {0: (0, 0)}
        for era in self.eras[1:]:
            begin, end = next(
                it for it in zip(begun, ended, strict=False) if it[1]["version"] >= era
            )
            origin = self.origins[era] = next(
                it for it in self.looks if it.get("name") == begin["name"]
            )
            self.bases[era], self.spans[era] = steps_in(origin), (begin["t"], end["t"])

    def find_lines(self):
        """The fate of a killed worker's last steps shows at the end, or in its next cursor."""
        at_end = steps_in(self.final)
        for lane, pushes in enumerate(self.pushes):
            joins = self.of(f"worker{lane}", "join")
            for seq, step in pushes.items():
                if step["state"]:
                    step["saved"] = step["state"] == "saved"
                elif step["era"] == self.eras[-1]:
                    step["saved"] = seq in at_end[lane]
                else:
                    join = next((it for it in joins if it["seq"] > seq), None)
                    is_known = join and join["era"] == step["era"]
                    step["saved"] = step["cursor"] <= join["cursor"] if is_known else None
        self.lines = {era: [self.line(era, lane) for lane in LANES] for era in self.eras}

    def line(self, era, lane):
        pushes = self.pushes[lane]
        since = [it for it in pushes.values() if it["era"] == era and it["saved"] is not False]
        return [pushes[seq] for seq in sorted(self.bases[era][lane] & pushes.keys())] + since

    def is_sure(self, era, lane, step):
        return bool(step["saved"] or step["seq"] in self.bases[era][lane])

    def era_at(self, version):
        return self.eras[bisect.bisect_right(self.eras, version) - 1]

    def end_of(self, era):
        """From then on, nobody may see it."""
        return min((self.spans[it][1] for it in self.eras if it > era), default=math.inf)
