"""Compares the systems in files of results, seed by seed."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import Any

from hosts import Result
from race import SETTINGS

_MARGINS = (0, 0.01, 0.02)
_T95 = [12.71, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26]  # Student's, for 2 seeds and more.


def final_loss(result: Result) -> float:
    return result["curve"][-1][1]


def seconds_to(result: Result, target: float) -> float:
    """When the loss passed the target for good. Infinite if it ended above."""
    if final_loss(result) > target:
        return math.inf
    for (later, below), (earlier, above) in pairwise(reversed(result["curve"])):
        if above > target:
            return later - (later - earlier) * (target - below) / (above - below)
    return result["curve"][0][0]


def largest_rise(result: Result) -> float:
    """Over the best loss before, after the first quarter of the run."""
    losses = [loss for at, loss in result["curve"] if at > result["seconds"] / 4]
    rises = (loss / min(losses[: place + 1]) - 1 for place, loss in enumerate(losses))
    return max(rises, default=0)


def target_of(result: Result, margin: float = 0) -> float:
    return SETTINGS[result["model"]]["target"] * (1 + margin)


def speed_up(ours: Result, peer: Result, margin: float) -> float:
    """A peer that never gets there is credited with the end of its pass. Paceline is not."""
    target = target_of(ours, margin)
    return min(seconds_to(peer, target), peer["seconds"]) / seconds_to(ours, target)


def with_interval(values: list[float]) -> str:
    mean = f"{100 * statistics.mean(values):+.2f}%"
    if len(values) < 2:
        return mean
    error = statistics.stdev(values) / math.sqrt(len(values))
    return f"{mean} ± {100 * error * _T95[min(len(values) - 2, len(_T95) - 1)]:.2f}"


def with_range(values: list[float], digits: int) -> str:
    low, middle, high = (
        f"{it:.{digits}f}" for it in (min(values), statistics.median(values), max(values))
    )
    return middle if len(values) == 1 else f"{middle} ({low}-{high})"


def print_table(heads: list[str], rows: Iterable[list[str]]) -> None:
    print()
    for cells in heads, ["---"] * len(heads), *rows:
        print("|", " | ".join(cells), "|")
    print()


def title_of(result: Result) -> str:
    return "{model}, width {width}, {workers} workers".format(**result)


def remarks(result: Result) -> list[str]:
    failures = result.get("failures", [])
    said = [f"UNFINISHED: {result['unfinished']}"] if result.get("unfinished") else []
    return said + ([f"{len(failures)} FAILURES, first {failures[0]}"] if failures else [])


def row(name: str, entries: dict[str, dict[int, Result]]) -> list[str]:
    def paired(other: str) -> list[tuple[Result, Result]]:
        theirs = entries.get(other, {})
        return [(it, theirs[seed]) for seed, it in entries[name].items() if seed in theirs]

    results = entries[name].values()
    lockstep = paired(next((it for it in entries if it.startswith("lockstep")), ""))
    gaps = [final_loss(it) / final_loss(reference) - 1 for it, reference in lockstep]
    first = paired(next((it for it in entries if it.startswith("paceline")), ""))
    ratios = [[speed_up(ours, it, margin) for it, ours in first] for margin in _MARGINS]
    return [
        name,
        str(len(results)),
        with_range([it.get("trained", it["examples"]) / it["seconds"] / 1000 for it in results], 0),
        f"{statistics.mean(map(final_loss, results)):.5f}",
        with_range([seconds_to(it, target_of(it)) for it in results], 1),
        with_interval(gaps) if gaps else "",
        f"{100 * max(map(largest_rise, results)):.2f}%",
        *(with_range(it, 2) if it else "" for it in ratios),
    ]


def report(results: Iterable[Result]) -> None:
    tables: dict[str, Any] = defaultdict(lambda: defaultdict(dict))
    for result in results:
        title = title_of(result)
        for remark in remarks(result):
            print("{}, {entry}, seed {seed}: {}".format(title, remark, **result))
        if not result["curve"]:
            continue
        tables[title]["{entry}, {optimizer}".format(**result)][result["seed"]] = result
    heads = [
        "system",
        "seeds",
        "thousand examples/s",
        "final loss",
        "seconds to the target",
        "over lockstep",
        "largest rise",
    ]
    heads += [f"its time over Paceline's, at +{margin:.0%}" for margin in _MARGINS]
    for title, entries in tables.items():
        print(f"\n{title}")
        print_table(heads, (row(name, entries) for name in entries))
