"""Parquet is trained with no columns=. It moves from state=new/ to state=done/ before a loop with
columns=["id"] has seen it, and is not trained again. In the control such a loop comes first.

With --delta, a delete that 0.8.0 saw has left the log before the first loop of this release, which
stops before the backfill. In the control, a loop comes before the log is cleaned.
Promise: docs/data-sources.md (Files, and Delta tables)
"""
# Variants: --delta

import os
import subprocess
import sys
from pathlib import Path

from backfills import trains_a_backfill

import paceline

import verdict
from skips import skipping

FORMATS = Path(__file__).parents[2] / "formats"
sys.path.append(str(FORMATS))

from record_deletes import append, clean_log, train_table  # noqa: E402
from record_passes import put, table  # noqa: E402


def backfill(job, control):
    subprocess.run(["tar", "-xf", FORMATS / "deletes-0.8.0.tar.xz"], check=True)
    paceline.restore("checkpoint", job)
    if control:
        train_table(job, "owed")
    clean_log("owed")
    append("owed", 0, 40)
    return trains_a_backfill(job, "owed", "owed", shuffle=7)


def move(job, control):
    def train(columns):
        with paceline.connect(job) as worker:
            data = paceline.FilePass("clicks", "clicks", 50, columns=columns)
            return sum(len(batch) for _, batch in skipping(worker.steps(data)))

    put("clicks/state=new/monday.parquet", table(0, 100))
    verdict.need(train(None) == 100, "the first loop trains all rows")
    if control:
        train(["id"])
    os.rename("clicks/state=new", "clicks/state=done")
    return train(["id"]) != 0


def main(job, folder, control):
    os.chdir(folder)
    return (backfill if "--delta" in sys.argv else move)(job, control)


verdict.conclude(verdict.on_patient_cluster, main)
