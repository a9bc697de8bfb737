"""Monday's `amount` is pandas' nullable Float32, and Tuesday's is Float64. The batch across the two
is exact, but its to_pandas() rounds Tuesday's values to 32 bits, with no error.

Each file's own batches convert exactly, which the control shows. 0.8.0 has it too.
Kind: wrong answer
Promise: docs/data-sources.md#files: types are reconciled without changing a value
Cause: a joined table has the first file's note of pandas' types, and pandas casts to those.
"""

import pandas as pd

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    amounts = [0.5, 1.5, 20000001.25, 20000000.75]
    pd.DataFrame({"amount": amounts[:2]}, dtype="Float32").to_parquet(scratch / "monday.parquet")
    pd.DataFrame({"amount": amounts[2:]}, dtype="Float64").to_parquet(scratch / "tuesday.parquet")
    with paceline.connect(job) as worker:
        files = paceline.FilePass("sales", scratch, batch=2 if control else 4, shuffle=None)
        loop = worker.steps(files)
        got = [it for _, batch in skipping(loop) for it in batch.to_pandas()["amount"].tolist()]
    print(f"{amounts} have become {got}")
    return got != amounts


conclude(on_cluster, main)
