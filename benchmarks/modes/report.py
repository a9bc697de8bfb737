"""Turns the runs' reports into a table and a picture."""

from itertools import cycle, pairwise
from pathlib import Path
from statistics import mean

import matplotlib.pyplot as plt
from runner import TARGET_LOSS, Result

COLOURS = ["#6b6b6b", "#d55e00", "#009e73", "#cc79a7", "#0072b2"]


def seconds_to_target(result: Result) -> float:
    for before, after in pairwise(result["curve"]):
        if after["log_loss"] <= TARGET_LOSS:
            part = (before["log_loss"] - TARGET_LOSS) / (before["log_loss"] - after["log_loss"])
            return float(before["seconds"] + part * (after["seconds"] - before["seconds"]))
    return float("inf")


def largest_rise(result: Result) -> float:
    """Of the held-out loss from one point to the next, once a tenth of the pass is done."""
    points = [p for p in result["curve"] if p["examples"] >= result["examples"] / 10]
    return float(max(after["log_loss"] - before["log_loss"] for before, after in pairwise(points)))


def spread(values: list[float], digits: int) -> str:
    return f"{mean(values):.{digits}f} ({min(values):.{digits}f} to {max(values):.{digits}f})"


def table(results: dict[str, list[Result]]) -> str:
    lines = [
        "| setting | runs | seconds to target | final loss | largest rise | goodput | read age"
        " | ms a round |",
        "|---|---|---|---|---|---|---|---|",
    ]
    for name, runs in results.items():
        cells = [
            name,
            str(len(runs)),
            spread([seconds_to_target(run) for run in runs], 1),
            spread([run["log_loss"] for run in runs], 5),
            f"{max(largest_rise(run) for run in runs):.4f}",
            f"{mean(run['goodput'] for run in runs):.1%}",
            f"{mean(run['read_age'] for run in runs):.2f}",
            f"{mean(1000 * run['seconds'] / run['rounds'] for run in runs):.0f}",
        ]
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines)


def draw(results: dict[str, list[Result]], path: Path) -> None:
    """One line for each run, in one colour for each setting."""
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "paceline", "font.size": 11})
    figure, axes = plt.subplots(figsize=(8, 4.2), layout="constrained")
    for (name, runs), colour in zip(results.items(), cycle(COLOURS)):
        label = f"{name}: {mean(seconds_to_target(run) for run in runs):.0f} s"
        for run in runs:
            seconds = [point["seconds"] for point in run["curve"]]
            losses = [point["log_loss"] for point in run["curve"]]
            shown = label if run is runs[0] else None
            axes.plot(seconds, losses, color=colour, linewidth=1.1, alpha=0.8, label=shown)
    axes.axhline(TARGET_LOSS, color="black", linestyle=":", linewidth=1)
    axes.annotate("target", (2, TARGET_LOSS), va="bottom")
    axes.set(xlabel="seconds", ylabel="held-out log loss", xlim=(0, None), ylim=(0.48, 0.535))
    axes.set_title("128 workers, 5% of them three times slower", loc="left")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(title="time to target", frameon=False)
    figure.savefig(path, metadata={"Date": None})
