"""Rows are appended to a Delta table, compacted with trained ones and vacuumed before the next
loop. The table has them, but the pass only names their first file as gone. The control has no
vacuum.

Promise: docs/data-sources.md (Delta tables): the pass trains each commit that only adds files
"""
# Open: lost data, with a warning.

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict


def main(job, table, control):
    def train():
        with paceline.connect(job) as worker:
            loop = worker.steps(paceline.TablePass("clicks", table, 8))
            return sorted(id for _, batch in loop for id in batch["id"].to_pylist())

    write_deltalake(table, pa.table({"id": range(10)}))
    train()
    write_deltalake(table, pa.table({"id": range(10, 20)}), mode="append")
    DeltaTable(table).optimize.compact()
    DeltaTable(table).vacuum(0, dry_run=control, enforce_retention_duration=False)
    print("the second loop trained", trained := train())
    return trained != list(range(10, 20))


verdict.conclude(verdict.on_patient_cluster, main)
