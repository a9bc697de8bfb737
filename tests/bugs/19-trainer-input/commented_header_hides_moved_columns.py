"""NumPy writes a header as a comment. A later file's shows that two columns have changed places,
but `predict` scored each with the other's weights, and `train` (--train) trained it so.

The control's columns stay.
Promise: docs/training.md (Columns)
"""
# Variants: --train

import sys

import numpy as np
from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    n = np.arange(1000)
    columns = {"label": (n % 2) ^ (n % 7 == 0), "ad": 10 + n % 2, "site": 10 + n % 3}

    def write(name, header):
        cells = np.column_stack([columns[it] for it in header.split(",")])
        np.savetxt(folder / name, cells, "%d", ",", header=header)
        return folder / name

    day = write("day.csv", "label,ad,site")
    new = write("new.csv", "label,ad,site" if control else "label,site,ad")
    train = ["train", "--workers=1", "--batch=32"]
    ok(job, *train, day)
    scores = ok(job, "predict", day)
    done = cli(job, *(train if "--train" in sys.argv else ["predict"]), new)
    print(done.returncode, done.stderr)
    if done.returncode:
        return control or "earlier order" not in done.stderr
    return ok(job, "predict", new) != scores


conclude(on_cluster, main)
