"""Judges every read, in a step or outside."""

import bisect
import collections
import functools
import itertools
import math
from typing import NamedTuple

from history import LANES, steps_in
from judge_barriers import meetings
from judge_options import within_limits
from record import WORKERS, token


class Track(NamedTuple):
    """One worker's line in one cell."""

    steps: list
    sums: list  # Of the tokens of each prefix.
    clocks: list  # Of those that are surely saved.
    acked: list  # When each of those was known to be.


class Verdict(NamedTuple):
    wrong: list
    era: int
    shown: list  # For each lane, the last step that the read shows,
    lacked: list  # and the first that it lacks.


class Reads:
    def __init__(self, history):
        self.history, self.track = history, functools.cache(self.track)
        self.times = [[step["t"] for step in it.values()] for it in history.pushes]
        self.versions, self.floors = collections.defaultdict(list), collections.defaultdict(list)
        self.met = collections.defaultdict(list)
        for who, passed, lane, came in meetings(history):
            self.met[who, lane].append((passed["t"], came))

    def judge(self):
        for lane in LANES:
            for read in self.history.of(f"worker{lane}", "read"):
                self.judge_in_step(read, lane)
        latest = {}
        for look in self.history.looks:
            self.judge_look(look)
            if look["kind"] not in ("observe", "snapshot"):
                before, latest[look["who"]] = latest.get(look["who"], look), look
                if look["v"] < before["v"] or look["min"] < before["min"]:
                    self.history.breach("a reader's version or minimum fell", before, look)
        self.judge_reported_versions()

    def track(self, era, cell, lane):
        history = self.history
        steps = [it for it in history.lines[era][lane] if cell in it["cells"]]
        owed = list(itertools.takewhile(functools.partial(history.is_sure, era, lane), steps))
        acked = [0 if it["seq"] in history.bases[era][lane] else it["acked"] for it in owed]
        sums = [0, *itertools.accumulate(token(lane, it["seq"]) for it in steps)]
        soonest = list(itertools.accumulate(reversed(acked), min))[::-1]
        return Track(steps, sums, [it["clock"] for it in owed], soonest)

    def prefix_in(self, read, cell, lane, track, count, tokens):
        """How many of the track's steps the cell holds, or None if no prefix fits."""
        ended, may_be_preview = read.get("t1", read["t"]), cell.startswith(("tower", "emb"))
        if read.get("coarse") and may_be_preview:  # Only its count is checked, and from below.
            pushed = bisect.bisect(track.steps, ended, key=lambda step: step["t"])
            return min(int(count * (1 + 1 / 128)), pushed)
        if not isinstance(count, int):
            return None
        if 0 <= count < len(track.sums) and track.sums[count] == tokens:
            return count
        if not (read["previewed"] and may_be_preview):
            return None
        # It may add a few later steps, saved or not.
        top = bisect.bisect(self.times[lane], ended)
        for prefix in range(min(count, len(track.steps)), max(count - 6, -1), -1):
            sums, more = {(0, 0)}, count - prefix
            for seq in range(track.steps[prefix - 1]["seq"] + 1 if prefix else 0, top)[-200:]:
                if cell in self.history.pushes[lane][seq]["cells"]:
                    sums |= {(n + 1, total + token(lane, seq)) for n, total in sums if n < more}
            if (more, tokens - track.sums[prefix]) in sums:
                return prefix
        return None

    def owed(self, read, track, lane, reader):
        """Each rule, with how many of the track's steps it requires."""
        if read.get("bound") is not None:
            oldest = read["clock"] - read["bound"]
            yield "P2 a read is staler than its bound", bisect.bisect_left(track.clocks, oldest)
        below = bisect.bisect_left(track.clocks, read["min"])
        yield "P2 a read lacks a step below its min_clock", below
        acked = bisect.bisect_left(track.acked, read["t0"])
        met = (came for passed, came in self.met[f"worker{reader}", lane] if passed < read["t0"])
        before = bisect.bisect(track.steps, max(met, default=0), key=lambda step: step["t"])
        yield "a read lacks a step from before a barrier", min(before, len(track.clocks))
        if reader == lane:
            yield "P2 a read lacks its own acknowledged step", acked
        elif reader is None:
            yield f"{read['kind']} lacks a step acknowledged before", acked

    def verdict(self, read, era, reader, is_saved):
        wrong, shown, lacked = [], [-1] * WORKERS, [math.inf] * WORKERS
        for (cell, values), lane in itertools.product(read["cells"], LANES):
            track, marks = self.track(era, cell, lane), values[2 * lane : 2 * lane + 2]
            if (count := self.prefix_in(read, cell, lane, track, *marks)) is None:
                wrong.append(("P1/P3 a read is no prefix of the saved steps", cell, lane, marks))
                continue
            if count < len(track.steps):
                first = track.steps[count]
                lacked[lane] = min(lacked[lane], first["seq"])
                rules = self.owed(read, track, lane, reader)
                wrong += [(rule, cell, lane, first) for rule, least in rules if count < least]
            if count:
                last = track.steps[count - 1]
                shown[lane] = max(shown[lane], last["seq"])
                if last["t"] > read.get("t1", read["t"]):
                    wrong.append(("a read holds a step before its push", cell, lane))
                if read.get("bound") == 0 and is_saved and last["clock"] >= read["clock"]:
                    wrong.append(("a lockstep read holds its own clock", cell, lane))
        return Verdict(wrong, era, shown, lacked)

    def judge_values(self, read, eras, reader=None, is_saved=False):
        """Gives the verdict, if the read is right in one of these eras."""
        history = self.history
        verdict = functools.partial(self.verdict, reader=reader, is_saved=is_saved)
        best = min((verdict(read, era) for era in eras), key=lambda it: len(it.wrong))
        parts = [dict(read, cells=[cell]) for cell in read["cells"]]
        if best.wrong and all(any(not verdict(it, era).wrong for era in eras) for it in parts):
            history.counts["reads across a rollback"] += 1
            return None
        for rule, *details in {it[0]: it for it in reversed(best.wrong)}.values():
            history.breach(rule, f"reader {read.get('who', reader)}", read, *details)
        if read["t0"] > history.end_of(best.era):
            history.breach("a read shows what a finished rollback has undone", reader, read)
        if not best.wrong and best.era == history.era_at(read["v"]):
            # Amid a rollback, a shard may have answered from a later era, and so a later version.
            later = [era for era in eras if era > best.era]
            own = [it["cells"][0] for it in parts if all(verdict(it, era).wrong for era in later)]
            lacked = verdict(dict(read, cells=own), best.era).lacked if later else best.lacked
            self.floors[best.era].append((read, lacked))
        return None if best.wrong else best

    def judge_in_step(self, read, lane):
        history, bound, bits = self.history, read["bound"], read["bits"]
        step = history.pushes[lane].get(read["seq"])
        is_saved = bool(step and step["turn"] == read["turn"] and step["state"] == "saved")
        history.counts[f"reads {read['style']}"] += 1
        history.counts.update(
            f"reads that were {it}" for it in ("previewed", "rounded") if read[it]
        )

        def may_show(era):
            overlaps = history.spans[era][0] < read["t"] and history.end_of(era) > read["turn"] - 1
            return era == read["era"] or (overlaps and not is_saved)

        self.judge_values(read, list(filter(may_show, reversed(history.eras))), lane, is_saved)
        if (read["rclock"], read["rbound"]) != (read["clock"], bound):
            history.breach("P4 a read reports another clock or bound than its step", lane, read)
        if bound is not None and read["min"] < read["clock"] - bound:
            history.breach("P3 a read's minimum is over s behind", lane, read)
        if read["previewed"] and (read["style"] != "preview" or not bound):
            history.breach("a preview where none may be", lane, read)
        if read["rounded"] and (bits == 32 or (bits, bound) == ("auto", 0)):
            history.breach("a rounded read where none may be", lane, read)
        if read["extremes"] and not within_limits(read["extremes"]):
            history.breach("a step reads a weight beyond its constraints", lane, read)

    def judge_look(self, look):
        history, is_whole = self.history, look["kind"] != "observe"
        history.counts[f"looks {look['kind']}"] += 1
        later = [it for it in history.eras if it > look["v"] and history.spans[it][0] < look["t"]]
        verdict = self.judge_values(look, [history.era_at(look["v"]), *([] if is_whole else later)])
        look["era"] = verdict and verdict.era
        if not (is_whole and verdict):
            return
        _, era, shown, lacked = verdict
        is_mixed = any(last >= first for last, first in zip(shown, lacked, strict=True))
        if is_mixed or look["v"] != look["sv"] or any(len(set(it)) > 1 for it in look["reg"]):
            history.breach("a snapshot, model or checkpoint is not one version", look)
        if "bits" in look:
            look["held"] = {key >> 1 for key in look["bits"]}
            for lane, held in enumerate(steps_in(look)):
                prefix = {step["seq"] for step in history.lines[era][lane][: len(held)]}
                if held != prefix or not shown[lane] <= max(held, default=-1) < lacked[lane]:
                    history.breach("a version's keys are not those of its steps", look)
        self.versions[era].append((look, shown))
        lasts = [history.pushes[lane][seq] for lane, seq in enumerate(shown) if seq >= 0]
        firsts = [history.pushes[lane][seq] for lane, seq in enumerate(lacked) if seq < math.inf]
        top = max(lasts, key=lambda step: step["clock"], default={"bound": None})
        if top["bound"] == 0 and any(it["saved"] and it["clock"] <= top["clock"] for it in firsts):
            history.breach("a version holds part of a lockstep clock", look)

    def judge_reported_versions(self):
        for era, whole in self.versions.items():
            whole.sort(key=lambda it: it[0]["v"])
            for read, lacked in self.floors[era]:
                if place := bisect.bisect_right(whole, read["v"], key=lambda it: it[0]["v"]):
                    look, shown = whole[place - 1]
                    if any(last >= first for last, first in zip(shown, lacked, strict=True)):
                        rule = "a read lacks a step of the version that it reports"
                        self.history.breach(rule, read, look)
