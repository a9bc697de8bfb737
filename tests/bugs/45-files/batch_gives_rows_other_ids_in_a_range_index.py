"""pandas keeps an index of consecutive ids only in the file's note, as a range. A batch's
to_pandas() numbered its rows 0, 1, 2... in their place, with no error.
pd.read_parquet() gives the right ids.

The control writes with index=True, which stores the ids as a column.
Kind: wrong answer
Promise: docs/data-sources.md#files: files are joined without changing a value
Cause: a range cannot describe rows that are shuffled, cut and joined.
"""

import pandas as pd

import paceline

from skips import skipping
from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    for first in 100, 200:
        users = range(first, first + 4)
        frame = pd.DataFrame({"user": list(users), "copy": users}).set_index("user")
        frame.to_parquet(path := scratch / f"{first}.parquet", index=control or None)
        need(pd.read_parquet(path).index.tolist() == list(users), "pandas reads the ids")
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("users", scratch, batch=4, shuffle=1))
        pairs = [pair for _, batch in skipping(loop) for pair in batch.to_pandas()["copy"].items()]
    print("each row's index, and its real id:", pairs)
    return any(index != real for index, real in pairs)


conclude(on_cluster, main)
