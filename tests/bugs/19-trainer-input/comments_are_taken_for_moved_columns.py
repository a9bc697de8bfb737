"""A sound table with no header was refused for its comments: two rows that were commented out, with
labels such as spam and ham, or two remarks with as many words as it had columns (--prose).

The control has no comments.
Promise: docs/training.md (Formats): comments are skipped, and labels may be any two values
"""
# Variants: --prose

import random
import sys

from clicks import cli, numbered

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw, cities = random.Random(1), ["paris", "rome", "oslo"]
    if "--prose" in sys.argv:
        mark, labels, comments = " ", "01", ["# trips by origin", "# label origin target"]
    else:
        mark, labels, comments = ",", ["spam", "ham"], ["# spam,paris,rome", "# ham,rome,oslo"]
    rows = [mark.join([draw.choice(labels), *draw.sample(cities, 2)]) for _ in range(300)]
    (folder / "day.txt").write_text("\n".join(rows if control else comments + rows) + "\n")
    done = cli(
        job, "train", folder / "day.txt", *numbered(3), "--keep=1,2", "--workers=1", "--batch=32"
    )
    print(done.returncode, done.stderr[-250:])
    return done.returncode != 0


conclude(on_cluster, main)
