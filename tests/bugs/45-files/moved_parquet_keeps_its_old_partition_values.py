"""A Parquet file that the pass has listed, but not begun, is renamed from country=de to country=fr.
All its rows are then trained with country "de", which no folder says any more, and nothing warns.
With --deeper, files move from day=1 to day=1/hour=2, and their batches have no column "hour".
The control moves them before the first loop.

Promise: docs/data-sources.md (Files): folders named key=value become columns.
"""
# Variants: --deeper

import sys

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping

OLD, NEW, KEY, VALUE = (
    ("day=1", "day=1/hour=2", "hour", 2)
    if "--deeper" in sys.argv
    else ("country=de", "country=fr", "country", "fr")
)


def main(job, folder, control):
    def move():
        (folder / NEW).mkdir()
        for name in "ab":
            (folder / OLD / f"{name}.parquet").rename(folder / NEW / f"{name}.parquet")

    (folder / OLD).mkdir()
    for name, first in ("a", 0), ("b", 100):
        pq.write_table(pa.table({"id": range(first, first + 30)}), folder / OLD / f"{name}.parquet")
    if control:
        move()
    files = paceline.FilePass("clicks", folder, 10)
    with paceline.connect(job) as worker:
        for _ in skipping(worker.steps(files)):
            break
    if not control:
        move()
    with paceline.connect(job) as worker:
        rows = [row for _, batch in skipping(worker.steps(files)) for row in batch.to_pylist()]
    seen = [row.get(KEY) for row in rows if row["id"] >= 100]
    print(f"expected: 30 rows of b with {KEY} {VALUE}\nseen: {len(seen)} with {set(seen)}")
    return seen != [VALUE] * 30


verdict.conclude(verdict.on_patient_cluster, main)
