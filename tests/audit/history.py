"""A run's records, joined into steps, lanes and reads."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import accumulate
from math import inf
from operator import attrgetter

import marks


def lines(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def load(out):
    """Every event, oldest first. The driver is life 0."""
    paths = (out / "records").glob("*.jsonl")
    events = [{"by": int(path.stem), **event} for path in paths for event in lines(path)]
    return sorted(events, key=lambda event: event["at"])


@dataclass
class Step:
    id: int
    lane: int
    life: int
    clock: int
    bound: int | None
    pushed_at: float
    push: dict = field(repr=False)
    was_paused: bool
    cursor: str = ""  # As it must be saved.
    ticket: str = "pending"
    settled_at: float = inf

    def __str__(self):
        return f"w{self.lane}'s step {self.id} at clock {self.clock}"


class Lane:
    """The steps of one name that the job holds at the end, in the order of their pushes."""

    def __init__(self, steps):
        self.steps = steps
        self.sums = [0, *accumulate(step.push["token"] for step in steps)]
        self.pushes = [step.pushed_at for step in steps]
        self.lowest_clocks = self.least_from_here([step.clock for step in steps])
        self.acks = self.least_from_here([step.settled_at for step in steps])

    @staticmethod
    def least_from_here(values):
        return list(accumulate(reversed(values), min))[::-1]

    def below_clock(self, clock):
        return bisect_left(self.lowest_clocks, clock)

    def acknowledged_by(self, time):
        return bisect_left(self.acks, time)

    def pushed_by(self, time):
        return bisect_left(self.pushes, time)


class History:
    def __init__(self, events):
        self.all = events
        self.events = defaultdict(list)
        self.steps = {}
        self.lane_of, self.style_of = {}, {0: "observe"}
        begun, paused = {}, set()
        for event in events:
            kind, life = event["event"], event["by"]
            self.events[kind].append(event)
            if kind == "start":
                self.lane_of[event["life"]] = event["lane"]
                self.style_of[event["life"]] = event["style"]
            elif kind == "begin":
                begun[life] = event
                paused.discard(life)
            elif kind == "pause":
                paused.add(life)
            elif kind == "read":
                event["begun"] = begun.get(life)
            elif kind == "push":
                when = begun[life]["clock"], begun[life]["bound"], event["at"]
                step = Step(event["step"], self.lane_of[life], life, *when, event, life in paused)
                self.steps[step.id] = step
            elif kind in ("saved", "dropped"):
                step = self.steps[event["step"]]
                step.ticket, step.settled_at = kind, min(step.settled_at, event["at"])
        self.note_cursors()
        # By how many seconds the times of two machines may disagree.
        self.skew = max((event["seconds"] for event in self.events["skew"]), default=0)
        self.applied = self.steps_in(self.events["final"][0]) if self.events["final"] else []
        self.pushed = [
            [step for step in self.steps.values() if step.lane == lane]
            for lane in range(marks.LANES)
        ]
        self.lanes = [
            Lane([step for step in self.applied if step.lane == lane])
            for lane in range(marks.LANES)
        ]

    def note_cursors(self):
        """A batch that a Python loop hands out again keeps the cursor that it had at first."""
        starts = (it for it in self.events["start"] if it["style"] == "batches" and it["in_python"])
        firsts = {start["life"]: {} for start in starts}
        for event in self.all:
            in_loop = firsts.get(event["by"], {})
            if event["event"] == "stop_cleared":
                in_loop.clear()
            elif event["event"] == "push":
                cursor = in_loop.setdefault(tuple(event["items"]), event["cursor"])
                self.steps[event["step"]].cursor = cursor

    def steps_in(self, state):
        held = {step for step, _ in state["fates"]}
        return [step for step in self.steps.values() if step.id in held]

    def tallies_in(self, state):
        held = {step for step, _ in state["tallies"]}
        return [tally for tally in self.events["tally"] if tally["step"] in held]

    def known_saved(self, step):
        """A killed worker's step was saved no later than its successor's."""
        lane = self.lanes[step.lane]
        place = lane.pushed_by(step.pushed_at)
        return lane.acks[place] if place < len(lane.acks) else inf

    def pushed_after(self, number, count, time):
        """A name's steps, saved or not, that came after its first `count` saved ones."""
        since = self.lanes[number].pushes[count - 1] if count else -inf
        steps, key = self.pushed[number], attrgetter("pushed_at")
        return steps[bisect_right(steps, since, key=key) : bisect_left(steps, time, key=key)]

    def in_flight_with(self, step):
        """The saved steps that may have shared its round."""
        began, ended = step.pushed_at - self.skew, self.known_saved(step) + self.skew
        return [
            other
            for lane in self.lanes
            for other in lane.steps[lane.acknowledged_by(began) : lane.pushed_by(ended)]
        ]

    def commands(self, kind):
        """Each is recorded before it is given, and again with its answer if one came."""
        return list({event["began"]: event for event in self.events[kind]}.values())


def rows_of(read):
    """Yields each table's name and each of its distinct rows."""
    for table, rows in read["rows"].items():
        for row in rows:
            yield table, row
