"""A copy of one of the latest 4,096 Parquet files is trained again, if trained files are moved.

1,000 files come into inbox/ on each of three days, and are moved to done/ once trained. Then one of
the first day's is delivered again under a new name. In the control nothing is moved.
"""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import verdict
from counted_rows import is_broken, train


def main(job, folder, control):
    inbox, done = folder / "inbox", folder / "done"
    for each in inbox, done:
        each.mkdir()
    for day in range(3):
        names = {n: f"{n:04}.parquet" for n in range(1000 * day, 1000 * (day + 1))}
        for n, name in names.items():
            pq.write_table(pa.table({"ad": np.arange(5) + 5 * n}), inbox / name)
        train(job, folder)
        for name in () if control else names.values():
            (inbox / name).rename(done / name)
    train(job, folder)
    shutil.copy(next(folder.glob("*/0000.parquet")), inbox / "again.parquet")
    train(job, folder)
    return is_broken(job, 15000)


verdict.conclude(verdict.on_cluster, main)
