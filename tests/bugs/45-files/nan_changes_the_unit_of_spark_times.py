"""A Spark file has a struct of a time (INT96) and a float. In a row group where one float is NaN,
`FilePass` gives the times in microseconds, and elsewhere in nanoseconds, so the same instant is a
number 1,000 times as small. 0.8.0 gave nanoseconds throughout. With --control there is no NaN.

Kind: wrong answer, a regression
Needs: plain use
Promise: docs/data-sources.md: "Spark's INT96 times come in nanoseconds, or in microseconds for a
  row group with a year outside 1677 to 2262."
Cause: _without_overflows (python/paceline/_files/parquet.py) compares whole columns with `equals`,
  for which NaN differs from NaN.
"""

from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping


def main(job, scratch, control):
    prices = 1.0, 2.0 if control else float("nan")
    rows = pa.table({"click": [{"at": datetime(2026, 5, 1), "price": each} for each in prices]})
    as_spark = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    pq.write_table(rows, scratch / "part-0.parquet", row_group_size=1, **as_spark)
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", scratch, batch=1))
        numbers = [
            batch.flatten()["click.at"].cast(pa.int64())[0].as_py() for _, batch in skipping(loop)
        ]
    print(f"expected: one instant is one number in each batch\nseen: {numbers}")
    return len(set(numbers)) > 1


verdict.conclude(verdict.on_cluster, main)
