"""A Delta partition is emptied by two DELETE commits, and the same rows are written back in two
appends. The second append is trained again, with no warning.

The control deletes in one commit.
With --between, some rows come back between the deletes.
Promise: docs/data-sources.md: after a delete, writes are set aside until they have brought as many
  rows as were deleted
"""
# Open: rows are trained twice.
# Variants: --between

import sys

import pyarrow as pa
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
    train()
    counts = paceline.observe(job).read({"seen": range(10 * len(HOURS))})["seen"].ravel().tolist()
    print("times trained:", counts)
    return set(counts) != {1}


verdict.conclude(verdict.on_patient_cluster, main)
