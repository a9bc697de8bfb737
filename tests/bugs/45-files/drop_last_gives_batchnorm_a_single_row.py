"""With drop_last=True, a model with BatchNorm failed on a batch of one row, at each launch.

Two files of 129 rows have a time that the script does not use, in US/Eastern and America/New_York.
With --zones they are in UTC and Europe/Berlin. The loop names that column, and goes on once
columns= leaves it out. With --control the zones match.

Promise: docs/data-sources.md (Files)
"""

# Variants: --zones
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping


def main(job, folder, control):
    zones = (
        ["UTC", "Europe/Berlin"] if "--zones" in sys.argv else ["US/Eastern", "America/New_York"]
    )
    for number, zone in enumerate(zones[:1] * 2 if control else zones):
        at = pa.array([10**15] * 129, pa.timestamp("us", zone))
        table = pa.table({"x": np.arange(129.0) + 1000 * number, "at": at})
        pq.write_table(table, folder / f"{number}.parquet")
    sizes = []
    for columns in None, ["x"]:
        try:
            with paceline.connect(job) as worker:
                files = paceline.FilePass("p", folder, 64, columns=columns, drop_last=True)
                for _, batch in skipping(worker.steps(files)):
                    sizes.append(len(batch))
        except paceline.InvalidArgument as error:
            print("refused:", error)
            if control or columns or "column 'at'" not in str(error):
                return True
    print("the batches had", sizes)
    return sizes != [64] * 4


verdict.conclude(verdict.on_cluster, main)
