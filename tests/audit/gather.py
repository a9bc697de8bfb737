"""Joins the records of several machines into one history, and judges it.

Each FOLDER is one machine's: its witness.jsonl, and RUN/records if it had clients or steered.
"""

import argparse
import sys
from collections import defaultdict
from itertools import combinations, pairwise
from pathlib import Path

import doctor
import judge
import numpy as np
from history import History, lines, load

SILENCE = 1.5  # Seconds without an echo, after which two machines count as apart.
MARGIN = 0.5  # Seconds at each end of a silence, in which they may not have been.


class Witnesses:
    """What they all saw, on the clock of the first."""

    def __init__(self, folders):
        records = [lines(folder / "witness.jsonl") for folder in folders]
        self.names = [ticks[0]["name"] for ticks in records]
        echoes = defaultdict(list)
        for name, ticks in zip(self.names, records, strict=True):
            for tick in ticks:
                for peer, times in tick["echoes"].items():
                    echoes[name, peer].append(times)
        self.offsets, errors = {self.names[0]: ([0], [0])}, [0]
        for name in self.names[1:]:
            if not echoes[name, self.names[0]]:
                sys.exit(f"The witness on {name} never heard from {self.names[0]}")
            sent, there, back = self.quickest(echoes[name, self.names[0]]).T
            self.offsets[name] = sent, there - (sent + back) / 2
            errors.append(max(back - sent) / 2)
        self.ticks = {
            name: self.common(name, [tick["at"] for tick in ticks])
            for name, ticks in zip(self.names, records, strict=True)
        }
        self.contacts, self.skew = {}, 2 * max(errors)
        for (name, peer), times in echoes.items():
            sent, there, back = np.transpose(times)
            sent, back = self.common(name, sent), self.common(name, back)
            self.contacts[name, peer] = sent[back - sent < MARGIN]
            if peer in self.names:
                # An echo that seems to overtake its question shows what the offsets missed.
                there = self.common(peer, there)
                known = (self.ticks[peer][0] < sent) & (back < self.ticks[peer][-1])
                missed = np.maximum(sent - there, there - back)[known].max(initial=0)
                self.skew = max(self.skew, 2 * max(errors) + missed)

    @staticmethod
    def quickest(echoes):
        """The quickest echo of every two seconds, unless it is among the slowest tenth of those."""
        by_delay = sorted(echoes, key=lambda times: times[0] - times[2])
        best = np.array(sorted({times[0] // 2: times for times in by_delay}.values()))
        delays = best[:, 2] - best[:, 0]
        return best[delays <= np.quantile(delays, 0.9)]

    def common(self, name, times):
        return times + np.interp(times, *self.offsets[name])

    def met(self, ones, others):
        """The times at which one of these machines heard from one of those, in any order."""
        pairs = [pair for a in ones for b in others for pair in ((a, b), (b, a))]
        return np.concatenate([self.contacts.get(pair, []) for pair in pairs])


def silences(times):
    times = np.sort(times)
    return [(times[at], times[at + 1]) for at in np.flatnonzero(np.diff(times) > SILENCE)]


def hosts(status, role, shard=None):
    return {
        node["address"].rpartition(":")[0]
        for node in status["nodes"]
        if (node["role"], node["shard"]) == (role, shard)
    }


def near(times, others):
    others = np.sort(others)
    return np.searchsorted(others, times - MARGIN) < np.searchsorted(others, times + MARGIN)


def quorums(witnesses, group, machine):
    """When two of the group were in touch, and one of those two with the machine."""
    times = []
    for pair in combinations(group, 2):
        met = witnesses.met(pair, pair)
        times.append(met if machine in pair else met[near(met, witnesses.met(pair, [machine]))])
    return np.concatenate(times)


def outages(witnesses, statuses, role, shard=None):
    """When a group of three had no quorum at any coordinator that etcd could elect.

    Its slots may move between two statuses.
    """
    periods = defaultdict(list)
    for before, after in pairwise(statuses):
        group = hosts(before, role, shard) | hosts(after, role, shard)
        periods[frozenset(group)].append((before["at"], after["at"]))
    times = []
    for coordinator in hosts(statuses[0], "coordinator"):
        electable = quorums(witnesses, hosts(statuses[0], "etcd"), coordinator)
        for group, spans in periods.items():
            met = quorums(witnesses, group, coordinator)
            met = met[near(met, electable)]
            times += [met[(began <= met) & (met < ended)] for began, ended in spans]
    return silences(np.concatenate(times))


def stalls(witnesses, statuses):
    """Waits must name a shard only if nothing else can be said to hold the job up."""
    shards = {node["shard"] for node in statuses[0]["nodes"]} - {None}
    groups = {shard: outages(witnesses, statuses, "replica", shard) for shard in shards}
    groups["etcd"] = outages(witnesses, statuses, "etcd")
    for began, ended in sorted(span for spans in groups.values() for span in spans):
        down = [key for key in groups if any(a < ended and began < b for a, b in groups[key])]
        down = [] if "etcd" in down else down
        yield {"event": "stall", "began": began + MARGIN, "at": ended - MARGIN, "shards": down}


def hindrances(witnesses, statuses, name, life, homes):
    """When a client's machine stood still, and when it was apart from another that ran.

    One server that no client can reach hinders nobody: the job must go round it.
    """

    def in_touch(ones, others, began, ended):
        met = witnesses.met(ones, others)
        return np.any((began + MARGIN < met) & (met < ended - MARGIN))

    for began, ended in silences(witnesses.ticks[name]):
        yield {"event": "held", "life": life, "began": began, "until": ended, "at": ended}
    servers = {node["address"].rpartition(":")[0] for node in statuses[0]["nodes"]}
    for peer in servers:
        for span in silences(witnesses.met([name], [peer])):
            avoidable = not in_touch(homes, [peer], *span) and all(
                in_touch([name], [other], *span) for other in servers - {peer}
            )
            if in_touch([peer], hosts(statuses[0], "coordinator"), *span) and not avoidable:
                yield {"event": "cut_off", "life": life, "began": span[0], "at": span[1]}


def gather(witnesses, folders, run):
    events, homes = [], {}
    for name, folder in zip(witnesses.names, folders, strict=True):
        for event in load(folder / run):
            for key in event.keys() & {"at", "began", "until"}:
                event[key] = float(witnesses.common(name, event[key]))
            if event["event"] == "start":
                homes[event["life"]] = name
            events.append(event)
    events.sort(key=lambda event: event["at"])
    statuses = [event for event in events if event["event"] == "status"]
    if not statuses:
        sys.exit(f"No folder holds {run}/records from `spread.py steer`")
    derived = [
        {"event": "skew", "at": events[0]["at"], "seconds": witnesses.skew},
        {"event": "watched", "began": statuses[0]["at"], "at": statuses[-1]["at"]},
        *stalls(witnesses, statuses),
    ]
    for life, name in homes.items():
        derived += hindrances(witnesses, statuses, name, life, set(homes.values()))
    events += [{"by": 0, **event} for event in derived]
    return sorted(events, key=lambda event: event["at"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", help="the name of the folder that spread.py was given")
    parser.add_argument("folders", type=Path, nargs="+", metavar="FOLDER")
    parser.add_argument("--doctor", action="store_true", help="then show that the judge can fail")
    options = parser.parse_args()
    witnesses = Witnesses(options.folders)
    history = History(gather(witnesses, options.folders, options.run))
    title = f"{options.run}, clocks within {witnesses.skew * 1000:.1f} ms"
    sys.exit(
        not judge.report(history, title) or (options.doctor and not doctor.report(history.all))
    )


if __name__ == "__main__":
    main()
