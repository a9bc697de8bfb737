"""Parquet files name one zone in two ways, "UTC" and "+00:00" (or "Etc/UTC"). No batch spans two of
them any more, so drop_last drops each file's tail, and all of a file that is shorter than a batch.
The pass then calls its files trained. With --naive, every other file has no zone.

With --control all files say "UTC".
Kind: lost data, in silence. 0.8.0 trains 24 of the 30 rows.
Promise: docs/data.md (The contract): each row is trained once; drop_last skips one short batch.
Cause: the zones' names were compared, and drop_last takes a batch that
  join() has cut short for the last one.
"""
# Variants: --naive

import sys

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping


def main(job, folder, control):
    zones = ["UTC", "UTC" if control else None if "--naive" in sys.argv else "+00:00"]
    for at in range(6):
        times = pa.array(range(5 * at, 5 * at + 5), pa.timestamp("us", zones[at % 2]))
        pq.write_table(pa.table({"at": times}), folder / f"{at}.parquet")
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", folder, 8, drop_last=True))
        sizes = [len(batch) for _, batch in skipping(loop)]
    print("expected batches of [8, 8, 8], seen:", sizes)
    return sum(sizes) < 24


verdict.conclude(verdict.on_patient_cluster, main)
