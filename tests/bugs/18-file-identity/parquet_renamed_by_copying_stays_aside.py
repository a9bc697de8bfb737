"""Parquet that is renamed to train all of it stays set aside if that gives it another inode.

So it does on a mirror that `rsync -a --delete` keeps, and on some mounts of object stores. In the
control the file keeps its inode.
"""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def train(job, folder):
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=500))
        return sorted(ad for _, batch in loop for ad in batch["ad"].to_pylist())


def main(job, folder, control):
    pq.write_table(pa.table({"ad": [-1]}), folder / "other.parquet")
    for rows in 1000, 9000:
        pq.write_table(pa.table({"ad": list(range(rows))}), folder / "a.parquet")
        seen = train(job, folder)
    verdict.need(not seen, "the longer file is not set aside")
    (shutil.move if control else shutil.copy2)(folder / "a.parquet", folder / "b.parquet")
    (folder / "a.parquet").unlink(missing_ok=True)
    seen = train(job, folder) + train(job, folder)
    print(f"of 9000 rows, {len(seen)} were trained")
    return seen != list(range(9000))


verdict.conclude(verdict.on_cluster, main)
