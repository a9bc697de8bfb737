"""`TablePass` gives wrong times for Spark's default (INT96) timestamps: 9999-12-31 comes as a day
in 1816.

The table's schema says timestamp[us, UTC], and deltalake reads it so. The pass hands out
timestamp[ns] with no zone, in which the usual "no end" and "no start" dates overflow with no word.
With --units all dates are ordinary, and one commit is Spark's and one deltalake's: the same instant
is then a number 1,000 times as large in some batches as in others. With --files a `FilePass` reads
such a file. With --control the file has INT64 timestamps. The public table
`table_with_edge_timestamps` of delta-rs, written by Spark, shows the same.

Kind: wrong answer
Needs: plain use
Promise: D1, D30, D36 (docs/data-sources.md): the table's rows are trained, and no value is changed.
Cause: Parquet._open (python/paceline/_files/parquet.py) gives no `coerce_int96_timestamp_unit`, and
  DeltaSource.open (python/paceline/_files/delta.py) does not cast a file's columns to the table's
  schema.
"""
# Variants: --units --files

import sys
from datetime import datetime, timezone

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from deltalake.transaction import AddAction

import paceline

from skips import skipping
from verdict import conclude, need, on_cluster

UNITS, FILES = "--units" in sys.argv, "--files" in sys.argv
SCHEMA = pa.schema([("id", pa.int64()), ("until", pa.timestamp("us", "UTC"))])
DAYS = [(2026, 5, 1)] * 3 if UNITS else [(2026, 5, 1), (9999, 12, 31), (1, 1, 2)]
TIMES = [datetime(*day, tzinfo=timezone.utc) for day in DAYS]


def main(job, scratch, control):
    rows, file = pa.table([[0, 1, 2], TIMES], schema=SCHEMA), scratch / "part-00000.snappy.parquet"
    pq.write_table(rows, file, use_deprecated_int96_timestamps=not control, store_schema=False)
    if not FILES:
        add = AddAction(file.name, file.stat().st_size, {}, 1, True, '{"numRecords":3}')
        DeltaTable.create(scratch, SCHEMA).create_write_transaction([add], "append", SCHEMA)
        if UNITS:
            write_deltalake(scratch, pa.table([[3, 4, 5], TIMES], schema=SCHEMA), mode="append")
        query = QueryBuilder().register("t", DeltaTable(scratch))
        theirs = pa.table(query.execute("select until from t order by id").read_all())["until"]
        need(theirs.to_pylist() == TIMES * (1 + UNITS), "deltalake reads the table as written")
    source = (paceline.FilePass if FILES else paceline.TablePass)("ads", scratch, batch=3)
    with paceline.connect(job) as worker:
        try:
            columns = [batch["until"] for _, batch in skipping(worker.steps(source))]
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
    if UNITS:
        numbers = [each.cast(pa.int64())[0].as_py() for each in columns]
        print(f"expected: one instant is one number in each batch\nseen: {numbers}")
        return len(set(numbers)) > 1
    days = [(each.year, each.month, each.day) for column in columns for each in column.to_pylist()]
    print(f"expected: {DAYS}\nseen: {days}, as {columns[0].type}")
    return days != DAYS


if __name__ == "__main__":
    conclude(on_cluster, main)
