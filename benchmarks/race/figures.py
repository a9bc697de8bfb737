"""How a fleet ran: its pace over time and in each mode, and what each fault cost it."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from statistics import fmean

import numpy as np
from hosts import Result, Site
from monitor import Monitor
from race import Race
from steps import Step

Load = tuple[str, float, dict[str, float]]  # A host, a time, and how busy its parts were.

_AROUND_SECONDS = 10  # A fault's cost is taken over so long, against the pace of as long before.
_SAME_FAULT_SECONDS = 4


class Timeline:
    """The fleet's steps, in the order of their ends."""

    def __init__(self, steps: list[Step]) -> None:
        rows = [(0, 0, 0), *((it.ended, it.took, it.examples) for it in steps)]
        self.ends, self.took, self.sizes = np.array(rows).T
        self.done = self.sizes.cumsum()

    def within(self, start: float, end: float) -> slice:
        return slice(*self.ends.searchsorted([start, end], "right"))

    def pace(self, start: float, end: float) -> float:
        first, last = np.interp([start, end], self.ends, self.done)
        return (last - first) / max(end - start, 1e-9)

    def figures(self, start: float, end: float) -> Result:
        took, sizes = (it[self.within(start, end)] for it in (self.took, self.sizes))
        p50, p99 = np.percentile(took if took.size else [0], [50, 99])
        dropped = int((sizes == 0).sum())
        return {"pace": self.pace(start, end), "p50": p50, "p99": p99, "dropped": dropped}

    def cost(self, start: float, end: float, workers: int) -> Result:
        """In seconds of the whole fleet. `lost` is all that the pace fell short by, so it moves
        with the machines' own drift. `stalled` counts only steps that were dropped or far too long.
        """
        earlier = max(start / 2, start - _AROUND_SECONDS)
        usual, within = self.figures(earlier, start), self.within(start, end)
        took, dropped = self.took[within], self.sizes[within] == 0
        wasted = np.where(dropped, took, (took - usual["p50"]) * (took > usual["p99"]))
        lost = (end - start) * (1 - self.pace(start, end) / max(usual["pace"], 1))
        return {"before": usual["pace"], "lost": lost, "stalled": wasted.sum() / workers}


def fleet_figures(
    site: Site,
    race: Race,
    steps: list[Step],
    loads: list[Load],
    seconds: float,
    monitor: Monitor | None,
) -> Result:
    timeline = Timeline(steps)

    def span(name: str, start: float, end: float) -> Result:
        figures = {"name": name, "start": start, "end": end, **timeline.figures(start, end)}
        figures |= {"load": _load(site, [it for it in loads if start < it[1] <= end])}
        return figures | (_as_monitored(monitor, start, end) if monitor else {})

    faults = list(_faults(monitor.events, seconds)) if monitor else []
    spans = [("whole race", 0.0, seconds), *(_stays(monitor, faults, seconds) if monitor else ())]
    return {
        "pace": [round(timeline.pace(start, start + 1)) for start in range(int(seconds))],
        "spans": [span(*it) for it in spans],
        "faults": [span(*it) | timeline.cost(*it[1:], race.workers) for it in faults],
        "statuses": list(monitor.samples) if monitor else [],
    }


def _stays(
    monitor: Monitor, faults: list[tuple[str, float, float]], seconds: float
) -> Iterator[tuple[str, float, float]]:
    """Each mode of a tour, from when every worker had reached it."""
    if not monitor.stays:
        return
    yield "before the tour", 0.0, monitor.stays[0][1]
    last = next((start for _, start, _ in faults if start > monitor.stays[-1][2] + 1), seconds)
    for (mode, asked, reached), (_, end, _) in pairwise([*monitor.stays, ("", last, last)]):
        yield f"mode {mode}, reached in {reached - asked:.1f} s", reached, end


def _faults(events: list[tuple[float, str]], seconds: float) -> Iterator[tuple[str, float, float]]:
    groups: list[tuple[float, list[str]]] = []
    for at, what in events:
        if not groups or at > groups[-1][0] + _SAME_FAULT_SECONDS:
            groups.append((at, []))
        groups[-1][1].append(what)
    for (at, what), (following, _) in pairwise([*groups, (seconds + 1, [])]):
        # The status shows a fault up to a second after it has begun to cost.
        if (start := at - 1) > 0 and (end := min(start + _AROUND_SECONDS, following - 1)) > start:
            yield "; ".join(what), start, end


def _load(site: Site, loads: list[Load]) -> Result:
    """For each kind of host, the mean of each figure, and the most that any host had."""
    by_host: dict[str, list[list[float]]] = {}
    for host, _, load in loads:
        by_host.setdefault(host, []).append([*load.values()])
    figures = {}
    for kind, hosts in ("servers", site.servers), ("trainers", site.trainers):
        if means := [np.mean(by_host[host], 0) for host in hosts if host in by_host]:
            both = {"mean": np.mean(means, 0), "most": np.max(means, 0)}
            figures[kind] = {it: dict(zip(loads[0][2], both[it], strict=True)) for it in both}
    return figures


def _as_monitored(monitor: Monitor, start: float, end: float) -> Result:
    commits = [start, *sorted(it for it in monitor.commits if start < it < end), end]
    gap, gap_at = max((later - earlier, earlier) for earlier, later in pairwise(commits))
    samples = [it for it in monitor.samples if start + 0.5 < it["at"] <= end + 0.5]
    fresh = [it["fresh_share"] for it in samples if it["fresh_share"] is not None]
    timed = [it["step_seconds"] for it in samples if it["step_seconds"]]
    limits = Counter(it["bound_by"] for it in samples if it["bound_by"])
    return {
        "commits": len(commits) - 2,
        "gap": gap,
        "gap_at": gap_at,
        "fresh": fmean(fresh) if fresh else None,
        "step_seconds": {part: fmean(it[part] for it in timed) for part in (timed or [()])[0]},
        "bound_by": {cause: count / len(samples) for cause, count in limits.items()},
    }
