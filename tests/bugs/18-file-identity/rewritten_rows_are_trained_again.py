"""Rows are trained again if their file is copied under a new name, or if a Parquet file is written
anew with more rows. With --control the file is renamed, and the new rows get a file of their own.
Files that are set aside pass, if the status names both and all rows come once they are mended.
"""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    first, second, seen = scratch / "a.parquet", scratch / "b.parquet", []

    def train():
        with paceline.connect(job) as worker:
            for step, batch in worker.steps(paceline.FilePass("p", scratch, 64)):
                seen.extend(batch["id"].to_pylist())
                step.push()

    pq.write_table(pa.table({"id": range(100)}), first)
    train()
    (shutil.move if control else shutil.copy)(first, second)
    train()
    pq.write_table(pa.table({"id": range(100 if control else 0, 200)}), first)
    train()
    warned = "".join(paceline.status(job)["warnings"])
    if not control and first.name in warned and second.name in warned:
        pq.write_table(pa.table({"id": range(100, 200)}), first)
        train()
    print(f"expected: 200 rows, each once\nseen: {len(set(seen))} rows, {len(seen)} times in all")
    return sorted(seen) != list(range(200))


if __name__ == "__main__":
    conclude(on_cluster, main)
