"""Before a file whose types do not fit, batches end with each row group, and not with the file.

Two files of 1,000 rows, in row groups of 10, have unlike time zones. With batch=256,
the first file's last 232 rows came as 24 batches of 10 rows or fewer. In the control each file is
one row group, and they come as one.

Kind: wrong answer, mild: a run of tiny steps
Needs: plain use
Promise: docs/data-sources.md (Files): "Beyond that, a batch ends with its file"
Cause: with `one_file`, Cutter._collect (python/paceline/_files/cutting.py) stops at the second
  stretch, even if that is of the same file, or of another that fits.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def main(job, folder, control):
    for number, zone in enumerate(["UTC", "+02:00"]):
        at = pa.array([10**15] * 1000, pa.timestamp("us", zone))
        table = pa.table({"id": np.arange(1000) + 1000 * number, "at": at})
        pq.write_table(table, folder / f"{number}.parquet", row_group_size=None if control else 10)
    sizes = []
    with paceline.connect(job) as worker:
        total = worker.dense("total", 1)
        for step, batch in worker.steps(paceline.FilePass("p", folder, 256)):
            sizes.append(len(batch))
            step.push({total: [len(batch)]})
    print(sizes)
    return sum(size < 256 for size in sizes[:-1]) > 1


verdict.conclude(verdict.on_cluster, main)
