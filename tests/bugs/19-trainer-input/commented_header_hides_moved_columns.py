"""NumPy writes a header as a comment. A later file's shows that two columns have changed places,
but `predict` scored each with the other's weights, and `train` (--train) trained it so.

Each run needs --columns, which then gives the right weights. The control's columns stay.
Promise: docs/training.md (Columns)
"""
# Variants: --train

import sys

import numpy as np
from clicks import ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    n = np.arange(1000)
    columns = {"label": (n % 2) ^ (n % 7 == 0), "ad": 10 + n % 2, "site": 10 + n % 3}

    def write(name, header):
        cells = np.column_stack([columns[it] for it in header.split(",")])
        np.savetxt(folder / name, cells, "%d", ",", header=header)
        return folder / name

    day = write("day.csv", "label,ad,site")
    new = write("new.csv", names := "label,ad,site" if control else "label,site,ad")
    train = ["train", "--workers=1", "--batch=32"]
    ok(job, *train, day, "--columns=label,ad,site")
    scores = np.array(ok(job, "predict", day, "--columns=label,ad,site").split(), float)
    if not refused(job, "--columns", *(train if "--train" in sys.argv else ["predict"]), new):
        return True
    moved = np.array(ok(job, "predict", new, f"--columns={names}").split(), float)
    return not np.allclose(moved, scores, atol=1e-5)


conclude(on_cluster, main)
