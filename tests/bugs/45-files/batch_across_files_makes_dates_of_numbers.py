"""A column holds times in one Parquet file and integers in the next. A batch that spans both has
the integers as dates in 1970. The control has times in both.

Promise: docs/data-sources.md (Files): types are reconciled only without changing a value
"""
# Variants: --reversed --lists

import sys
from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping


def main(job, folder, control):
    values = [datetime(2024, 1, 1), datetime(2024, 1, 2) if control else 20240102]
    if "--reversed" in sys.argv:
        values.reverse()
    if "--lists" in sys.argv:
        values = [[value] for value in values]
    for name, value in zip("ab", values, strict=True):
        pq.write_table(pa.table({"at": [value]}), folder / f"{name}.parquet")
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", folder, 8))
        seen = [value for _, batch in skipping(loop) for value in batch["at"].to_pylist()]
    print(f"expected: {values}\nseen: {seen}")
    return seen != values


verdict.conclude(verdict.on_patient_cluster, main)
