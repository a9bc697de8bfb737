"""Every file is written by pandas with the nullable Int64 `day` as its partition column. Each
file's own batches have Int64 in to_pandas(), but a batch across two files has Int32. So
`day * 1000 + ad` wraps around in those batches alone, with no error.

The control's batches end with their files. 0.8.0 gives Int64 in all batches.

Kind: wrong answer
Promise: docs/data-sources.md#files: "Integers that pandas wrote as nullable in one of a batch's
files are so in its to_pandas()"; a program that follows 0.8.0's manual keeps working
Cause: a joined batch's note takes the column's width even where that is narrower than every
file's note. A partition column is int32 in the table, and its note stays in the files.
"""

import pandas as pd

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    right, got = [], []
    for day, rows in (20270101, 4), (20270102, 8):
        frame = pd.DataFrame({"day": [day] * rows, "ad": range(rows)})
        frame.astype({"day": "Int64"}).to_parquet(scratch, partition_cols=["day"])
        right += [day * 1000 + ad for ad in range(rows)]
    with paceline.connect(job) as worker:
        for _, batch in skipping(
            worker.steps(paceline.FilePass("ads", scratch, batch=4 if control else 3))
        ):
            frame = batch.to_pandas()
            keys = (frame["day"] * 1000 + frame["ad"]).tolist()
            print(frame["day"].dtype, keys)
            got += keys
    return sorted(got) != right


conclude(on_cluster, main)
