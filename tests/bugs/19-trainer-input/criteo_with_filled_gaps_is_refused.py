"""Criteo's table was refused if its last column could be a label too: after fillna("-1"), or with
categories encoded as 0, 1, 2 and so on (--encoded).

Such a table needs `--columns criteo`. The control leaves those cells empty, and has hashes.
Promise: docs/training.md (Formats): a label, 13 numbers and 26 categories
"""
# Variants: --encoded

import random
import sys

from clicks import cli, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw, rows = random.Random(1), []
    for at in range(400):
        names = [f"{draw.randrange(1, 9) * 2654435761 % 2**32:08x}" for _ in range(26)]
        if at < 200:
            names[-1] = "" if control else "-1"
        if "--encoded" in sys.argv and not control:
            names = [draw.randrange(9) for _ in range(25)] + [draw.randrange(2)]
        cells = [draw.randrange(2), *(draw.randrange(50) for _ in range(13)), *names]
        rows.append("\t".join(map(str, cells)) + "\n")
    (folder / "day.tsv").write_text("".join(rows))
    train = "train", folder / "day.tsv", "--workers=1", "--batch=32"
    if not control and not refused(job, "--columns criteo", *train):
        return True
    done = cli(job, *train, *([] if control else ["--columns=criteo"]))
    print(done.returncode, done.stderr[-350:])
    return done.returncode != 0


conclude(on_cluster, main)
