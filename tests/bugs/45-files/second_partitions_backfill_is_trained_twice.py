"""One hour is deleted from each of two days of a Delta table, and each day is backfilled by an
append. The first backfill also has late rows, so the second was trained again, and not named.

With --control the first backfill has no late rows.
Promise: docs/data-sources.md (Delta tables): a delete stops the pass until an option is given
"""

import numpy as np
import pyarrow as pa
from backfills import trains_a_backfill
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
    return trains_a_backfill(job, "clicks", scratch)


verdict.conclude(verdict.on_cluster, main)
