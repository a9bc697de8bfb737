"""Prints how the fleet of one race ran."""

from statistics import fmean

from anatomy import anatomy
from hosts import Result
from report import print_table, remarks

_POINTS = 20
_PARTS = "input", "compute", "quorum", "transfer", "commit"
_HEADS = [
    "span",
    "seconds",
    "thousand examples/s",
    "a step's p50, p99 (ms)",
    "dropped steps",
    "longest gap between commits (s)",
    "fresh",
    f"{', '.join(_PARTS)} (ms)",
    "bound by",
    "a server's cores, MB/s in, out (busiest)",
    "a trainer's",
]


def details(result: Result, link: float | None = None) -> None:
    print("\n{entry}: {model}, {workers} workers, batch {batch}, seed {seed}".format(**result))
    print(*remarks(result), sep="\n", end="\n" * bool(remarks(result)))
    if "spans" in result:
        print(
            "Started in {start_up:.0f} s. Trained {trained:,} of {examples:,} examples in "
            "{seconds:.1f} s. Workers noted {noted:,}, {trained_twice} of them twice, and "
            "{finished} workers finished.".format(**result)
        )
        pace = result["pace"]
        every = len(pace) // _POINTS + 1
        means = (fmean(pace[at : at + every]) / 1000 for at in range(0, len(pace), every))
        print(f"Thousand examples/s, every {every} s:", *(f"{it:.0f}" for it in means))
        print_table(_HEADS, map(row, result["spans"] + result["faults"]))
        anatomy(result, link)
    curve = result["curve"][:: -(len(result["curve"]) // _POINTS + 1)][::-1]
    print("Loss:", ", ".join(f"{loss:.4f} at {at:.0f} s" for at, loss in curve), flush=True)


def row(span: Result) -> list[str]:
    name, parts = span["name"], span.get("step_seconds")
    if "lost" in span:
        name += ": {lost:.1f} s of the fleet's time lost, {stalled:.1f} s in stalls".format(**span)
    return [
        name,
        "{start:.0f} to {end:.0f}".format(**span),
        f"{span['pace'] / 1000:.0f}",
        f"{1000 * span['p50']:.0f}, {1000 * span['p99']:.0f}",
        str(span["dropped"]),
        "{gap:.2f} at {gap_at:.0f}".format(**span) if "gap" in span else "",
        "" if span.get("fresh") is None else f"{span['fresh']:.0%}",
        ", ".join(f"{1000 * parts[it]:.0f}" for it in _PARTS) if parts else "",
        ", ".join(f"{cause} {share:.0%}" for cause, share in span.get("bound_by", {}).items()),
        *(load(span["load"].get(kind)) for kind in ("servers", "trainers")),
    ]


def load(figures: Result | None) -> str:
    def form(it: Result) -> str:
        return f"{it['user'] + it['kernel']:.0%}, {it['in']:.0f}, {it['out']:.0f}"

    return f"{form(figures['mean'])} ({form(figures['most'])})" if figures else ""
