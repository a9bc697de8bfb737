"""A column is a time in some Parquet files and an integer in others, so no batch can span two of
them. drop_last then skipped the end of each file, with no word. It raises, and the pass loses
nothing. In the control all have integers.

Promise: docs/data.md: each file is trained once, but for a last short batch.
"""

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping


def main(job, folder, control):
    for at in range(6):
        kind = pa.int64() if control or at % 2 else pa.timestamp("us")
        values = pa.array(range(5 * at, 5 * at + 5), kind)
        pq.write_table(pa.table({"at": values}), folder / f"{at}.parquet")

    def sizes(drop_last):
        with paceline.connect(job) as worker:
            loop = worker.steps(paceline.FilePass("clicks", folder, 8, drop_last=drop_last))
            return [len(batch) for _, batch in skipping(loop)]

    try:
        return sizes(drop_last=True) != [8] * 3 or not control
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return control or "'at'" not in str(error) or sum(sizes(drop_last=False)) != 30


verdict.conclude(verdict.on_patient_cluster, main)
