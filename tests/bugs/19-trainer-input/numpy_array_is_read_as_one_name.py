"""A NumPy array in a cell was read as one name if it began with None, held bytes (--bytes), or had
an inf among numbers (--inf). So its values lost their weights.

The control writes the same values as Python lists, with commas.
Promise: docs/training.md (Formats): in brackets, spaces separate values as NumPy writes them
"""
# Variants: --bytes --inf

import json
import random
import sys

import numpy as np
from clicks import ok

from verdict import conclude, on_cluster


def array(good, noise):
    if "--inf" in sys.argv:
        return np.array([10 + good, noise, np.inf])
    names = ["good" if good else "bad", f"t{noise}"]
    if "--bytes" in sys.argv:
        return np.array([it.encode() for it in names], object)
    return np.array([None, *names], object)


def main(job, folder, control):
    draw, rows = random.Random(1), ["label,tags"]
    for _ in range(1000):
        good = draw.randrange(2)
        cell = array(good, draw.randrange(20, 9000))
        rows.append(f'{good ^ (draw.random() < 0.1)},"{cell.tolist() if control else cell}"')
    (folder / "day.csv").write_text("\n".join(rows) + "\n")
    report = json.loads(ok(job, "train", folder / "day.csv", "--workers=1", "--batch=32", "--json"))
    print(rows[1], "gives an AUC of", report["auc"])
    return report["auc"] < 0.75


conclude(on_cluster, main)
