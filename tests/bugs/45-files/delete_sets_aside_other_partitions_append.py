"""One user's rows are deleted from a Delta table, in the partitions "at" and "us". The next append
of new rows to "de", which lost no row, was set aside whole.

With --restore the table has no partitions, and RESTORE has brought all the deleted rows back before
the append. With --control the user has rows only in "us" (with --restore: nothing is deleted).
Promise: docs/data-sources.md (Delta tables): with skip_changes=True every append is trained
"""
# Variants: --restore

import sys

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict


def train(job, folder, rows):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        table = paceline.TablePass("clicks", folder, batch=256, skip_changes=True)
        for step, batch in worker.steps(table):
            step.push({seen: (batch["id"].cast(pa.int64()).to_numpy(), np.ones(len(batch)))})
    return paceline.observe(job).read({"seen": np.arange(rows)})["seen"]


def rows(ids, country):
    return pa.table({"id": list(map(str, ids)), "country": [country] * len(ids)})


def main(job, scratch, control):
    old = [rows(range(100 * at, 100 * at + 100), it) for at, it in enumerate(["at", "de", "us"])]
    restores = "--restore" in sys.argv
    write_deltalake(scratch, pa.concat_tables(old), partition_by=None if restores else ["country"])
    verdict.need((train(job, scratch, 300) == 1).all(), "the first loop trains each row")
    if not restores:
        DeltaTable(scratch).delete("id = '207'" if control else "id = '7' or id = '207'")
    elif not control:
        DeltaTable(scratch).delete("id = '7'")
        DeltaTable(scratch).restore(0)
    write_deltalake(scratch, rows(range(300, 2300), "de"), mode="append")
    missed = int((train(job, scratch, 2300) == 0).sum())
    print(f"{missed} of 2000 new rows were not trained")
    return missed > 0


verdict.conclude(verdict.on_cluster, main)
