"""A table's features are named by numbers, as pandas names them: `label,0,1,2`. `train` reads it
rightly. `predict` scores the header as a row, so every score is printed one line too low.
With --label-last it refuses the training file."""

# Variants: --label-last

import random
import subprocess
import sys
import tempfile
from pathlib import Path

import paceline

from verdict import CONTROL, conclude


def run(job, folder, verb, lines, *options):
    path = Path(folder, "data.txt")
    path.write_text("".join(line + "\n" for line in lines))
    words = ["paceline", verb, path, "--job", job, *options]
    return subprocess.run(words, capture_output=True, text=True, check=verb == "train")


def main(control):
    draw = random.Random(0)
    rows = [["label", *(["a", "b", "c"] if control else ["0", "1", "2"])]]
    for _ in range(2000):
        values = [draw.randrange(1, 9) for _ in range(3)]
        rows.append([int(draw.random() < values[0] / 9), *values])
    if "--label-last" in sys.argv:
        rows = [row[1:] + row[:1] for row in rows]
    lines = [",".join(map(str, row)) for row in rows]
    with (
        paceline.local_cluster(shards=1, replicas=1, durability="memory") as job,
        tempfile.TemporaryDirectory() as folder,
    ):
        run(job, folder, "train", lines)
        scored = run(job, folder, "predict", lines)
    count = len(scored.stdout.split())
    print(f"expected 2000 scores, and got {count} with exit {scored.returncode} {scored.stderr}")
    return int(count != 2000)


if __name__ == "__main__":
    conclude(main, CONTROL)
