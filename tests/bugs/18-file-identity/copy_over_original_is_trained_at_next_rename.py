"""A copy that was moved over its original is trained when that file is next renamed or rotated.

b is a copy of the trained a, and is set aside. The user moves it over a.
Later a is renamed a.1. In the control the copy is retired and deleted instead.
"""

# Open: expected to fail.
# Variants: --parquet

import shutil
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    kind = "parquet" if "--parquet" in sys.argv else "csv"
    original, copy = folder / f"a.{kind}", folder / f"b.{kind}"
    if kind == "csv":
        put(original, text(range(3000)))
    else:
        pq.write_table(pa.table({"ad": np.arange(3000)}), original)
    train(job, folder)
    shutil.copy2(original, copy)
    train(job, folder)
    if control:
        paceline.retire("clicks", copy.name, job=job)
        copy.unlink()
    else:
        copy.rename(original)
    train(job, folder)
    original.rename(f"{original}.1")
    train(job, folder)
    return is_broken(job, 3000)


verdict.conclude(verdict.on_cluster, main)
