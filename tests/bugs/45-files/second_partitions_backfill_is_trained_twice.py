"""One hour is deleted from each of two days of a Delta table, and each day is backfilled by an
append. The first backfill also has late rows, so the second is trained again, and is not named.

With --control the first backfill has no late rows, and both are set aside.
Kind: wrong answer (rows are trained twice)
Needs: plain use
Promise: docs/data-sources.md: "If a commit deletes only some of a partition's rows, appends to it
  are set aside in the same way", which is "until they have brought as many rows as that commit
  deleted".
Cause: Thinned (python/paceline/_files/delta_deletes.py) has one count for all partitions, so rows
  that are written to one pay off what is owed to another.
"""

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict


def train(job, folder, rows):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        for step, batch in worker.steps(paceline.TablePass("clicks", folder, batch=256)):
            step.push({seen: (batch["id"].cast(pa.int64()).to_numpy(), np.ones(len(batch)))})
    return paceline.observe(job).read({"seen": np.arange(rows)})["seen"]


def rows(ids, day, hour):
    return pa.table({"id": ids, "day": [day] * len(ids), "hour": [hour] * len(ids)})


def main(job, scratch, control):
    hours = [rows(range(100 * at, 100 * at + 100), at // 2, at % 2) for at in range(4)]
    write_deltalake(scratch, pa.concat_tables(hours), partition_by=["day"])
    verdict.need((train(job, scratch, 400) == 1).all(), "the first loop trains each row")
    DeltaTable(scratch).delete("hour = 1")
    late = [] if control else [rows(range(400, 500), day=0, hour=1)]
    write_deltalake(scratch, pa.concat_tables([hours[1], *late]), mode="append")
    write_deltalake(scratch, hours[3], mode="append")
    twice = int((train(job, scratch, 400) > 1).sum())
    print(f"{twice} of 400 rows were trained twice")
    return twice > 0


verdict.conclude(verdict.on_cluster, main)
