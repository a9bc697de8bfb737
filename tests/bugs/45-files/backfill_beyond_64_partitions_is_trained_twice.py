"""One hour is deleted from each of 66 days of a Delta table. The first day's backfill also has late
rows. The second day's is then trained again, and is not named.

With --control there are 64 days.
Kind: wrong answer (rows are trained twice)
Needs: plain use
Promise: docs/data-sources.md: "If a commit deletes only some of a partition's rows, appends to it
  are set aside"
Cause: in Thinned (python/paceline/_files/delta_deletes.py), all but the latest 64 partitions share
  one count, so rows that are written to one pay off what is owed to another.
"""

# Open: wrong answer.
import numpy as np
import pyarrow as pa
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
    twice = np.flatnonzero(train(job, scratch) > 1).tolist()
    print("rows that were trained twice:", twice)
    return twice


verdict.conclude(verdict.on_patient_cluster, main)
