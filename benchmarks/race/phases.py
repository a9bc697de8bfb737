"""Where a race's time went: its phases, their tails, and what the machines did meanwhile."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np
from hosts import Result, Site
from race import Race
from steps import PHASES, Step

Save = tuple[int, float, float]  # A step's clock, when it was pushed, and when it was saved.

_LOOP, _READ, _COMPUTE = map(PHASES.index, ("loop", "read", "compute"))
_WARM_CLOCKS = 4  # Of each worker. They count as the start.
_SLOW_MACHINE = 1.15
_BURST, _NEIGHBOURS = 0.02, 10


def phase_figures(
    site: Site, race: Race, steps: list[Step], saves: list[Save], finishes: list[float]
) -> Result:
    by_worker, by_clock = defaultdict(list), defaultdict(list)
    for step in steps:
        by_worker[step.rank].append(step)
        by_clock[step.clock].append(step)
    clocks = {it: its for it, its in sorted(by_clock.items()) if 2 * len(its) >= race.workers}
    steady = dict(list(clocks.items())[_WARM_CLOCKS:-1])
    if not steady:
        return {}
    seconds, cpu = (np.array([getattr(it, part) for it in steps]) for part in ("seconds", "cpu"))
    slow = np.array([it.slow for it in steps])
    asleep = (seconds - cpu)[slow, _COMPUTE].sum()
    warm = [its[_WARM_CLOCKS - 1].ended for its in by_worker.values() if len(its) >= _WARM_CLOCKS]
    return {
        "tower_seconds": np.median(cpu[~slow, _COMPUTE]),
        "clock_seconds": np.median(np.diff([_origin(its) for its in clocks.values()])),
        "first_step": _tail([its[0].ended for its in by_worker.values()]),
        "warm": _tail(warm),
        "within_clock": _within_a_clock(steady, saves),
        "last_step": _tail([its[-1].ended for its in by_worker.values()]),
        "finish": _tail(finishes),
        "requests": {
            "read": _typical_and_worst(seconds[:, _READ]),
            "push": _typical_and_worst(seconds[:, -1]),
            "save": _typical_and_worst([saved - pushed for _, pushed, saved in saves]),
            "step": _typical_and_worst(seconds.sum(1)),
        },
        "running": dict(zip(PHASES, cpu.sum(0) / seconds.sum(), strict=True)),
        "waiting": dict(zip(PHASES, (seconds - cpu).sum(0) / seconds.sum(), strict=True)),
        "asleep": asleep / seconds.sum(),
        **_why_last(site, race, steady),
        **_bursts([np.mean([it.loss for it in its]) for its in clocks.values()]),
    }


def _tail(values: Sequence[float]) -> list[float] | None:
    return np.percentile(values, [50, 90, 100]).tolist() if len(values) else None


def _typical_and_worst(values: Sequence[float]) -> list[float] | None:
    return np.percentile(values, [50, 99]).tolist() if len(values) else None


def _origin(steps: list[Step]) -> float:
    """When half of a clock's workers had pushed their step before."""
    return np.median([it.ended - it.took for it in steps])


def _ends(steps: list[Step]) -> np.ndarray:
    """Of each step's phases, from the clock's origin."""
    starts = np.array([it.ended - it.took for it in steps]) - _origin(steps)
    return starts[:, None] + np.cumsum([it.seconds for it in steps], 1)


def _within_a_clock(clocks: dict[int, list[Step]], saves: list[Save]) -> Result:
    """The median over the clocks."""
    tails, saved = defaultdict(list), defaultdict(list)
    for clock, _, at in saves:
        saved[clock].append(at)
    for clock, steps in clocks.items():
        for phase, ends in zip(PHASES, _ends(steps).T, strict=True):
            tails[phase].append(_tail(ends))
        if saved[clock]:
            tails["save"].append(_tail(np.array(saved[clock]) - _origin(steps)))
    return {phase: np.median(its, 0).tolist() for phase, its in tails.items()}


def _why_last(site: Site, race: Race, clocks: dict[int, list[Step]]) -> Result:
    """For the last tenth of each clock's steps, where they lost most against its median step."""
    reasons, hosts, speeds = Counter(), Counter(), defaultdict(list)
    for steps in clocks.values():
        ends = _ends(steps)
        seconds, cpu = (np.array([getattr(it, of) for it in steps]) for of in ("seconds", "cpu"))
        began, off_core = ends[:, _LOOP] - seconds[:, _LOOP], seconds - cpu
        delays = {
            "began late": began,
            "waited at the gate": off_core[:, _LOOP],
            "waited to read": off_core[:, _READ],
            "lost its core": off_core[:, _COMPUTE] + off_core[:, -1],
            "ran slowly": cpu.sum(1),
        }
        worst = np.argmax([it - np.median(it) for it in delays.values()], 0)
        is_last = ends[:, -1] > np.percentile(ends[:, -1], 90)
        for step, reason, last in zip(steps, worst, is_last, strict=True):
            host = site.host_of(site.trainers, step.rank, race.workers)
            if not step.slow:
                speeds[host].append(step.seconds[_COMPUTE])
            if last:
                reasons["a laggard" if step.slow else list(delays)[reason]] += 1
                hosts[host] += not step.slow
    medians = {host: np.median(its) for host, its in speeds.items()}
    usual = np.median(list(medians.values()))
    slow = [host for host, it in medians.items() if it > _SLOW_MACHINE * usual]
    return {
        "why_last": {reason: count / reasons.total() for reason, count in reasons.most_common()},
        "machines_compute": _tail(list(medians.values())),
        "slow_machines": len(slow),
        "last_on_slow_machines": sum(hosts[it] for it in slow) / max(reasons.total(), 1),
    }


def _bursts(losses: list[float]) -> Result:
    """After the first quarter, the clocks whose training loss is well above their neighbours'."""
    rises = [
        losses[at] / np.median(losses[max(0, at - _NEIGHBOURS) : at + _NEIGHBOURS + 1]) - 1
        for at in range(len(losses) // 4, len(losses))
    ]
    bursts = int(sum(it > _BURST for it in rises))
    return {"bursts": bursts, "judged_clocks": len(rises), "highest_clock": max(rises)}
