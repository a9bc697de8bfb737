"""Labels are 1 and 2, and `train` says on day 1 that 2 is the click. Day 2's file has no click, so
every label is 1. All its rows are trained as clicks, with no warning, and the model is spoilt.
Any two values may be labels, and other data trains the same model on."""

import random
import subprocess
import tempfile
from pathlib import Path

import paceline

from verdict import CONTROL, conclude


def run(job, folder, verb, lines, *options):
    path = Path(folder, "data.txt")
    path.write_text("".join(line + "\n" for line in lines))
    words = ["paceline", verb, path, "--job", job, *options]
    return subprocess.run(words, capture_output=True, text=True, check=False)


def main(control):
    draw, (no, yes) = random.Random(0), ("0", "1") if control else ("1", "2")
    sites = [draw.choice(["good", "poor"]) for _ in range(3000)]
    chance = {"good": 0.9, "poor": 0.1}
    first = [f"{yes if draw.random() < chance[site] else no},{site}" for site in sites]
    with (
        paceline.local_cluster(shards=1, replicas=1, durability="memory") as job,
        tempfile.TemporaryDirectory() as folder,
    ):
        run(job, folder, "train", ["label,site", *first]).check_returncode()
        before = float(run(job, folder, "predict", ["site", "poor"]).stdout)
        run(job, folder, "train", ["label,site", *[f"{no},poor"] * 500])  # It may refuse.
        after = float(run(job, folder, "predict", ["site", "poor"]).stdout)
    print(f"after 500 rows with no click the chance must not rise; it went {before} -> {after}")
    return int(after > before)


if __name__ == "__main__":
    conclude(main, CONTROL)
