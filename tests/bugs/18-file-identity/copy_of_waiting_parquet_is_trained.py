"""A copy of Parquet is trained too if the pass sees it before any worker has begun the original.

In the control the original has been begun.
"""

# Open: expected to fail.

import shutil

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def train(job, folder, steps=None):
    seen = []
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=500))
        for number, (_, batch) in enumerate(loop):
            if number == steps:
                break
            seen += batch["ad"].to_pylist()
    return seen


def main(job, folder, control):
    for name, first in ("a", 0), ("b", 5000):
        rows = pa.table({"ad": list(range(first, first + 5000))})
        pq.write_table(rows, folder / f"{name}.parquet")
    seen = train(job, folder, steps=12 if control else 2)
    shutil.copy(folder / "b.parquet", folder / "c.parquet")
    seen += train(job, folder)
    print(f"10000 rows were trained {len(seen)} times in all")
    return sorted(seen) != list(range(10000))


verdict.conclude(verdict.on_cluster, main)
