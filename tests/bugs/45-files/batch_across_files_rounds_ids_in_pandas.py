"""to_pandas() rounds the large ids of a batch that spans two Parquet files, so they become one.

Monday's `user` is pandas' int64. Tuesday's has a gap, and is its nullable Int64. Each file's own
batches convert exactly, which the control shows.

Kind: wrong answer
Promise: docs/data-sources.md#files: types are reconciled without changing a value
Cause: a joined table has only the first file's note of pandas' types, so nulls make floats.
"""

import pandas as pd

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    users = [2**60 + n for n in range(7)]
    tuesday = pd.array([*users[4:], None], "Int64")
    pd.DataFrame({"user": users[:4]}, dtype="int64").to_parquet(scratch / "monday.parquet")
    pd.DataFrame({"user": tuesday}).to_parquet(scratch / "tuesday.parquet")
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", scratch, batch=4 if control else 8))
        got = [
            int(user) for _, batch in skipping(loop) for user in batch.to_pandas()["user"].dropna()
        ]
    print(f"{len(users)} distinct ids have become {len(set(got))}")
    return got != users


conclude(on_cluster, main)
