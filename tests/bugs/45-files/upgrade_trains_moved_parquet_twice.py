"""Parquet that 0.8.0 has trained is trained again when it moves under a key that columns= omits.

A file in state=new/ is trained with no columns=, which leaves the record that 0.8.0 left with any.
A loop with columns=["id"] finds nothing to train. The file then moves to state=done/, and all of
its rows are trained again. With --delta, 0.8.0 has seen the delete of a part of a Delta table, and
this release trains the backfill. In the control, the pass is as it is now from its first loop on.

Kind: wrong answer (rows are trained twice)
Needs: an upgrade from 0.8.0, or a columns= that is added later
Promise: docs/data.md, rule 1: "unless `columns=` leaves that key out". docs/data-sources.md: a
  delete stops the pass until an option is given
"""

# Variants: --delta

import os
import subprocess
import sys
from pathlib import Path

from backfills import trains_a_backfill
from deltalake import DeltaTable

import paceline

import verdict
from skips import skipping

FORMATS = Path(__file__).parents[2] / "formats"
sys.path.append(str(FORMATS))

from record_deletes import append, train_table  # noqa: E402
from record_passes import put, table  # noqa: E402


def backfill(job, control):
    if control:
        append("owed", 0, 100)
        verdict.need(len(train_table(job, "owed")) == 100, "the first loop trains all rows")
        DeltaTable("owed").delete("id < 40")
    else:
        subprocess.run(["tar", "-xf", FORMATS / "deletes-0.8.0.tar.xz"], check=True)
        paceline.restore("checkpoint", job)
    append("owed", 0, 40)
    return trains_a_backfill(job, "owed", "owed", shuffle=7)


def move(job, control):
    def train(columns):
        with paceline.connect(job) as worker:
            data = paceline.FilePass("clicks", "clicks", 50, columns=columns)
            return sum(len(batch) for _, batch in skipping(worker.steps(data)))

    put("clicks/state=new/monday.parquet", table(0, 100))
    verdict.need(train(["id"] if control else None) == 100, "the first loop trains all rows")
    verdict.need(train(["id"]) == 0, "the next loop brings no rows")
    os.rename("clicks/state=new", "clicks/state=done")
    return train(["id"])


def main(job, folder, control):
    os.chdir(folder)
    again = (backfill if "--delta" in sys.argv else move)(job, control)
    print("trained again:", again)
    return again


verdict.conclude(verdict.on_patient_cluster, main)
