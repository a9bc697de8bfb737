"""`train --synthetic` on a model of files emptied its record of the columns. `predict` then did not
know `True`, which it had learnt as `true`, and forgot an option (--category).

The control's synthetic run has a model of its own.
Promise: docs/training.md (Scoring new files): a table is read as the last training file was
"""
# Variants: --category

import sys

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    ids = "--category" in sys.argv
    cells = ["12", "13"] if ids else ["False", "True"]
    rows = (f"{(n % 2) ^ (n % 7 == 0)},{cells[n % 2]}\n" for n in range(2000))
    day, flags = folder / "day.csv", ["--workers=1", "--batch=32"]
    day.write_text("label,ad\n" + "".join(rows))
    ok(job, "train", day, *flags, *["--category=ad"] * ids)
    cli(job, "train", "--synthetic=100", *flags, *["--model=toy"] * control)
    low, high = map(float, ok(job, "predict", day).split()[:2])
    print(low, high)
    return high - low < 0.2


conclude(on_cluster, main)
