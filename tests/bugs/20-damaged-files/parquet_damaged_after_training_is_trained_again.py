"""Trained Parquet that is then damaged in its first row group has its other rows trained again.

A fresh download of a trained file has four bad bytes. In the control they are in the second row
group. With `--unfinished` the file was partly trained, and a good copy follows.
"""

# Variants: --unfinished

import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import verdict
from counted_rows import is_broken, put, train


def main(job, folder, control):
    path, table = folder / "a.parquet", pa.table({"ad": np.arange(30000)})
    pq.write_table(table, path, row_group_size=10000, write_page_checksum=True)
    good = path.read_bytes()
    train(job, folder, steps=30 if "--unfinished" in sys.argv else None)
    at = len(good) // 2 if control else 500
    put(path, good[:at] + b"\xff" * 4 + good[at + 4 :])
    train(job, folder)
    if "--unfinished" in sys.argv:
        put(path, good)
        train(job, folder)
    return is_broken(job, 30000)


verdict.conclude(verdict.on_cluster, main)
