"""Draws the held-out loss against time: a panel for each model, and a line for each system."""

import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
from hosts import Result
from report import target_of

_MODELS = {"dlrm": "DLRM", "dcn": "DCN-v2", "din": "DIN", "masknet": "MaskNet"}
_SYSTEMS = {
    "paceline": ("Paceline", "#1765cc"),
    "rpc": ("Asynchronous RPC server", "#d9590b"),
    "lockstep": ("Paceline in lockstep", "#7a7a7a"),
    "async": ("Paceline in async", "#12a4af"),
    "tour": ("Paceline through all modes", "#0b3a75"),
    "torchrec": ("TorchRec", "#2b8a3e"),
    "ddp": ("DDP", "#9c36b5"),
    "hogwild": ("Hogwild", "#a67c00"),
}
_DASHES = {"klshampoo": "-", "shampoo": "-.", "adam": "--", "nadam": ":", "adagrad": ":"}


def plot(results: Iterable[Result], out: Path) -> None:
    panels = defaultdict(lambda: defaultdict(dict))
    for it in results:
        if it["curve"]:
            panels[it["model"], it["workers"]][it["entry"], it["optimizer"]][it["seed"]] = it
    plt.rcParams |= {"font.size": 10, "svg.fonttype": "none", "svg.hashsalt": "race"}
    plt.rcParams |= {"axes.spines.top": False, "axes.spines.right": False}
    columns = min(len(panels), 2)
    rows = math.ceil(len(panels) / columns)
    figure = plt.figure(figsize=(max(4.6 * columns, 7), 2.9 * rows + 0.6), layout="constrained")
    legend = {}
    for place, ((model, workers), entries) in enumerate(sorted(panels.items()), 1):
        axes = figure.add_subplot(
            rows, columns, place, title=f"{_MODELS[model]}, {workers} workers"
        )
        draw(axes, [list(seeds.values()) for seeds in entries.values()])
        legend |= {line.get_label(): line for line in axes.lines if line.get_label()[0] != "_"}
    labels = sorted(legend)
    figure.legend(
        map(legend.get, labels), labels, loc="outside lower center", ncols=3, frameon=False
    )
    figure.savefig(out, metadata={"Date": None})


def draw(axes: plt.Axes, entries: list[list[Result]]) -> None:
    """A line is the median of its seeds, and a band their range, until half of them have ended."""
    target, lowest = target_of(entries[0][0]), math.inf
    for runs in entries:
        first, curves = runs[0], [np.array(run["curve"]).T for run in runs]
        times = np.linspace(0, np.median([run["seconds"] for run in runs]), 150)
        losses = np.array([np.interp(times, *curve) for curve in curves])
        name, colour = _SYSTEMS[first["system"]]
        label = f"{name}, {first['optimizer'].title()}" + (
            "" if first["laggards"] else ", no laggards"
        )
        axes.plot(
            times, np.median(losses, 0), _DASHES[first["optimizer"]], color=colour, label=label
        )
        axes.fill_between(times, losses.min(0), losses.max(0), color=colour, alpha=0.1, linewidth=0)
        lowest = min(lowest, losses.min())
    axes.axhline(target, color="black", linewidth=0.8)
    axes.annotate("target", (0, target), (4, 3), textcoords="offset points")
    axes.set(xlabel="seconds", ylabel="held-out loss", xlim=(0, None))
    axes.set_ylim(min(lowest, target) - 0.003, max(lowest, target) + 0.05)
