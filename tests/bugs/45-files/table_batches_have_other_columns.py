"""The batches of one `TablePass` loop have their columns in different orders, so features swap
places in a matrix.

A partitioned table gains a column. Batches of older files are then (id, price, day, age), and those
of newer files (id, price, age, day). `batch.to_pandas().to_numpy()` feeds `day` to the weight of
`age`. Every reader of Delta gives the schema's order. With --control the table has the column from
its start. The same cause hands out Spark's hidden `_change_type` column, which is not in the
table's schema, in 9 public test tables of delta-rs and delta-kernel-rs, and leaves a field that was
added to a struct out of earlier rows (--nested).

Kind: wrong answer
Needs: plain use (no `columns=`)
Promise: D35 (docs/data-sources.md, Delta tables): "a column that was added later is null in earlier
  rows". The order of columns is not promised in words.
Cause: DeltaSource.open (python/paceline/_files/delta.py) only adds absent top-level columns, which
  Parquet.read (python/paceline/_files/parquet.py) puts after the stored ones. Nothing fits a piece
  to the table's schema.
"""
# Variants: --nested

import sys

import pyarrow as pa
from deltalake import write_deltalake

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def rows(day, has_age):
    columns = {"id": range(64 * day, 64 * day + 64), "price": [5] * 64, "day": [day] * 64}
    if "--nested" in sys.argv:
        return pa.table(columns | {"user": [{"zip": 1} | ({"age": 40} if has_age else {})] * 64})
    return pa.table(columns | ({"age": [40] * 64} if has_age else {}))


def main(job, scratch, control):
    write_deltalake(scratch, rows(1, control), partition_by=["day"])
    write_deltalake(scratch, rows(2, True), mode="append", schema_mode="merge")
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.TablePass("clicks", scratch, batch=64))
        layouts = [batch.flatten().column_names for _, batch in skipping(loop)]
    print(f"expected: the same columns in each batch\nseen: {layouts}")
    return layouts[0] != layouts[1]


if __name__ == "__main__":
    conclude(on_cluster, main)
