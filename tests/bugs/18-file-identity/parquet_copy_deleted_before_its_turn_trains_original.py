"""A stray copy of trained Parquet is deleted before its turn, and the original is trained again.

The copy keeps its time, as by `cp -p` or `rsync -a`. The pass takes it in behind a new file. In the
control it stays, and is set aside.
"""

import shutil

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
    write(folder / "a.parquet", 9000)
    train(job, folder)
    pq.write_table(pa.table({"ad": np.arange(9000, 18000)}), folder / "b.parquet")
    shutil.copy2(folder / "a.parquet", folder / "c.parquet")
    train(job, folder, steps=2)
    if not control:
        (folder / "c.parquet").unlink()
    train(job, folder)
    return is_broken(job, 18000)


verdict.conclude(verdict.on_cluster, main)
