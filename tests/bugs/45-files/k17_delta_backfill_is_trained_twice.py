"""A backfill of a Delta table, which deletes one hour and appends it again, was trained a second
time, and the append was not named.

With --overwrite the table is rewritten in chunks: an overwrite and then appends. With --control the
hour is a partition of its own.
Promise: docs/data-sources.md (Delta tables): a delete stops the pass until an option is given
"""
# Variants: --overwrite

import sys

import numpy as np
import pyarrow as pa
from backfills import trains_a_backfill
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.TablePass("clicks", scratch, batch=64)):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
        return paceline.observe(job).read({"seen": np.arange(900)})["seen"]

    rows = pa.table({"id": np.arange(900), "day": [1] * 900, "hour": np.arange(900) // 300})
    write_deltalake(scratch, rows, partition_by=["hour" if control else "day"])
    verdict.need((train() == 1).all(), "the first loop trains each row")
    if "--overwrite" in sys.argv and not control:
        for first in 0, 300, 600:
            write_deltalake(
                scratch, rows[first : first + 300], mode="append" if first else "overwrite"
            )
    else:
        DeltaTable(scratch).delete("hour = 2")
        write_deltalake(scratch, rows[600:], mode="append")
    return trains_a_backfill(job, "clicks", scratch)


verdict.conclude(verdict.on_cluster, main)
