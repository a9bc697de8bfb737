"""A backfill of a Delta table, which deletes one hour and appends it again, is trained a second
time, and the append is not named.

With --overwrite the table is rewritten in chunks: an overwrite and then appends. With --control the
hour is a partition of its own, and the append is set aside.
Kind: wrong answer (rows are trained twice)
Needs: plain use
Promise: docs/data.md (The contract) sends data whose old rows come in new files to a Delta table,
  and says of every pass that "each is trained once". docs/data-sources.md states the limit: "Any
  other append must hold only new rows."
Cause: python/paceline/_files/delta_deletes.py:Deletes.after_commit notes a debt only for a
  partition that is left with no rows.
"""
# Variants: --overwrite

import sys

import numpy as np
import pyarrow as pa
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
    twice = int((train() > 1).sum())
    print(f"{twice} of 900 rows were trained twice")
    return twice > 0


verdict.conclude(verdict.on_cluster, main)
