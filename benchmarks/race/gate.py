"""Whether what makes Paceline quick costs it any loss, against exact runs on the same seeds."""

from collections import defaultdict
from collections.abc import Iterable
from statistics import fmean, median

from hosts import Result
from report import final_loss, print_table, remarks, title_of, with_interval

_MOST_LOSS = 0.0015
_LEAST_SEEDS = 5
_HEADS = [
    "race",
    "entry",
    "final loss over the exact run's",
    "by seed, %",
    "bursts; the exact runs'",
    "times their pace",
    "verdict",
]


def gate(results: Iterable[Result]) -> bool:
    """Prints a row for each entry of each race, and says whether all passed."""
    exact, others = {}, defaultdict(dict)
    for result in results:
        if result["system"] != "paceline" or remarks(result):
            continue
        if result["exact"]:
            exact[title_of(result), result["seed"]] = result
        else:
            others[title_of(result), result["entry"]][result["seed"]] = result
    rows = []
    for (title, entry), runs in sorted(others.items()):
        pairs = [(runs[it], exact[title, it]) for it in sorted(runs) if (title, it) in exact]
        rows.append([title, entry, *(_judged(pairs) if pairs else [""] * 4 + ["no exact run"])])
    print_table(_HEADS, rows)
    return bool(rows) and all(row[-1] == "passes" for row in rows)


def _judged(pairs: list[tuple[Result, Result]]) -> list[str]:
    gaps = [final_loss(it) / final_loss(exact) - 1 for it, exact in pairs]
    bursts, exact_bursts = (
        sum(it["phases"]["bursts"] for it in side) for side in zip(*pairs, strict=True)
    )
    faults = {
        "loss": fmean(gaps) > _MOST_LOSS,
        "bursts": bursts > exact_bursts,
        "too few seeds": len(pairs) < _LEAST_SEEDS,
    }
    failed = ", ".join(fault for fault, found in faults.items() if found)
    return [
        with_interval(gaps),
        ", ".join(f"{100 * it:+.2f}" for it in gaps),
        f"{bursts}; {exact_bursts}",
        f"{median(exact['seconds'] / it['seconds'] for it, exact in pairs):.2f}",
        f"fails: {failed}" if failed else "passes",
    ]
