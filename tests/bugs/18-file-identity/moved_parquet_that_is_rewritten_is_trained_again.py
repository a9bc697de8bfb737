"""Parquet that has moved, and is then written again with more rows, has its old rows trained again.

The data folder is renamed, which the pass follows. Later a file in it is rewritten with rows added.
In the control the folder stays, and that file is set aside.
With `--copy`, a copy that was set aside is moved over its original. In the control it is deleted.
"""

# Variants: --copy

import shutil
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def train(job, folder, steps=None):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=200))
        try:
            for number, (step, batch) in enumerate(loop):
                if number == steps:
                    break
                ids = batch["ad"].to_numpy()
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
        except ValueError as error:
            print(error)


def is_broken(job, lines):
    counts = paceline.observe(job).read({"seen": np.arange(lines)})["seen"].ravel().astype(int)
    print("lines by the times that they were trained:", np.bincount(counts))
    return (counts != 1).any()


def write(path, rows):
    pq.write_table(pa.table({"ad": np.arange(rows)}), path)


def main(job, folder, control):
    data = folder / "clicks"
    data.mkdir()
    write(data / "a.parquet", 9000)
    train(job, data)
    if "--copy" in sys.argv:
        shutil.copy(data / "a.parquet", data / "b.parquet")
        train(job, data)
        (data / "b.parquet").unlink() if control else (data / "b.parquet").rename(
            data / "a.parquet"
        )
    else:
        if not control:
            data = data.rename(folder / "moved")
        train(job, data)
        write(data / "a.parquet", 10000)
    train(job, data)
    return is_broken(job, 9000)


verdict.conclude(verdict.on_cluster, main)
