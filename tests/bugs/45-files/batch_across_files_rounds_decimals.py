"""A batch that spans two Parquet files rounds one file's decimal ids to floats, so distinct ids
become one.

Monday's `user` is decimal(20, 0), as Spark stores an unsigned 64-bit id. Tuesday's is float64, as
pandas stores a column of ids with a gap. Only the rows in the batch across the two are changed.
With --control no batch spans them. int64 beside float64 is handled rightly: that batch ends with
its file.

Kind: wrong answer
Needs: rare (a column that is decimal in one file and a float in another)
Promise: D30 (docs/data-sources.md, Files): "Types may differ between files as far as pyarrow can
  reconcile them without changing a value. Beyond that, a batch ends with its file."
Cause: Parquet.join (python/paceline/_files/parquet.py) trusts
  `concat_tables(promote_options="permissive")`, which casts decimals to floats, even to float32,
  with no check. Only the second attempt, `_alike`, compares the values.
"""

from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    users = [2**63 + n for n in range(100)]
    monday = pa.array(map(Decimal, users), pa.decimal128(20, 0))
    pq.write_table(pa.table({"user": monday}), scratch / "monday.parquet")
    pq.write_table(pa.table({"user": [1.0, None, 3.0]}), scratch / "tuesday.parquet")
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", scratch, batch=50 if control else 64))
        got = [user for _, batch in skipping(loop) for user in batch["user"].to_pylist()][:100]
    changed = sum(int(each) != user for each, user in zip(got, users, strict=True))
    print(f"expected: Monday's 100 ids\nseen: {changed} are changed, {len(set(got))} are distinct")
    return changed > 0


if __name__ == "__main__":
    conclude(on_cluster, main)
