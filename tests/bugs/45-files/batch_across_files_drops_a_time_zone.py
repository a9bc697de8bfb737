"""A column has times with no zone in one Parquet file, and with one in the next. A batch that spans
both turns 1 January 00:00+02:00 into 31 December 22:00 with no zone, so a row's day and hour depend
on where the batch was cut. In the control no batch spans them.

Promise: docs/data-sources.md (Files): types are reconciled only without changing a value.
"""

from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping

TIMES = ["2024-01-01T00:00:00", "2024-01-01T00:00:00+02:00"]


def main(job, folder, control):
    for name, at in zip("ab", TIMES, strict=True):
        pq.write_table(pa.table({"at": [datetime.fromisoformat(at)]}), folder / f"{name}.parquet")
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", folder, 1 if control else 8))
        seen = [at.isoformat() for _, batch in skipping(loop) for at in batch["at"].to_pylist()]
    print(f"expected: {TIMES}\nseen: {seen}")
    return seen != TIMES


verdict.conclude(verdict.on_patient_cluster, main)
