"""Parquet is trained with no columns=, which leaves the record that 0.8.0 left with any. It moves
from state=new/ to state=done/ before a loop with columns=["id"] has seen it, and is trained again.

With --delta, a delete that 0.8.0 saw has left the log before the first loop of this release, which
trains the backfill. In the control, a loop comes before the move, or before the log is cleaned.
Promise: docs/data.md (The contract): each row is trained once, however files are moved
"""
# Open: wrong answer.
# Variants: --delta

import os
import subprocess
import sys
from pathlib import Path

import paceline

import verdict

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
    return len(train_table(job, "owed"))


def move(job, control):
    def train(columns):
        with paceline.connect(job) as worker:
            data = paceline.FilePass("clicks", "clicks", 50, columns=columns)
            return sum(len(batch) for _, batch in worker.steps(data))

    put("clicks/state=new/monday.parquet", table(0, 100))
    verdict.need(train(None) == 100, "the first loop trains all rows")
    if control:
        train(["id"])
    os.rename("clicks/state=new", "clicks/state=done")
    return train(["id"])


def main(job, folder, control):
    os.chdir(folder)
    again = (backfill if "--delta" in sys.argv else move)(job, control)
    print(f"{again} rows were trained again")
    return again


verdict.conclude(verdict.on_patient_cluster, main)
