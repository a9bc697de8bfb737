"""One hour is deleted from each of 66 days of a Delta table. The first day's backfill also has late
rows. The second day's was then trained again, and was not named.

With --control there are 64 days.
Promise: docs/data-sources.md (Delta tables): a delete stops the pass until an option is given
"""

import numpy as np
import pyarrow as pa
from backfills import trains_a_backfill
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict

IDS = np.arange(2 * (64 if verdict.CONTROL else 66))


def train(job, folder):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        for step, batch in worker.steps(paceline.TablePass("clicks", folder, batch=256)):
            step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
    return paceline.observe(job).read({"seen": IDS})["seen"]


def main(job, scratch, control):
    def append(**columns):
        write_deltalake(scratch, pa.table(columns), partition_by=["day"], mode="append")

    append(id=IDS, day=IDS // 2, hour=IDS % 2)
    verdict.need((train(job, scratch) == 1).all(), "the first loop trains each row")
    DeltaTable(scratch).delete("hour = 1")
    append(id=[1, 1000], day=[0, 0], hour=[1, 1])
    append(id=[3], day=[1], hour=[1])
    return trains_a_backfill(job, "clicks", scratch)


verdict.conclude(verdict.on_patient_cluster, main)
