"""A Delta partition is emptied by two DELETE commits, and the same rows are written back in two
appends. The second append was trained again, with no warning.

The control deletes in one commit.
With --between, some rows come back between the deletes.
Promise: docs/data-sources.md (Delta tables): a delete stops the pass until an option is given
"""
# Variants: --between

import sys

import pyarrow as pa
from backfills import trains_a_backfill
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict

BETWEEN = "--between" in sys.argv
HOURS = range(3 if BETWEEN else 2)


def main(job, scratch, control):
    table = scratch / "clicks"

    def write(hours=HOURS):
        for hour in hours:
            rows = {"id": range(10 * hour, 10 * hour + 10), "hour": [hour] * 10, "day": [1] * 10}
            write_deltalake(table, pa.table(rows), mode="append", partition_by=["day"])

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.TablePass("clicks", table, 8)):
                step.push({seen: (batch["id"].to_numpy(), [1] * len(batch))})

    write_deltalake(table, pa.table({"id": [99], "hour": [9], "day": [0]}), partition_by=["day"])
    write()
    train()
    for condition in ["day = 1"] if control or BETWEEN else ["hour = 0", "hour = 1"]:
        DeltaTable(table).delete(condition)
    if BETWEEN and not control:
        write(range(2))
        DeltaTable(table).delete("hour = 0")
        write([0, 2])
    else:
        write()
    return trains_a_backfill(job, "clicks", table)


verdict.conclude(verdict.on_patient_cluster, main)
