"""Rows are appended to a Delta table, compacted with trained ones and vacuumed before the next
loop. The table has them, but the pass only named their first file as gone. Each loop now trains all
else and then raises, until the file is retired. The control has no vacuum.

Promise: docs/data-sources.md (Delta tables)
"""

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict
from skips import skipping


def main(job, table, control):
    trained = []

    def train():
        """Returns its error."""
        try:
            with paceline.connect(job) as worker:
                for _, batch in skipping(worker.steps(paceline.TablePass("clicks", table, 8))):
                    trained.extend(batch["id"].to_pylist())
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return str(error)
        return ""

    write_deltalake(table, pa.table({"id": range(10)}))
    train()
    write_deltalake(table, pa.table({"id": range(10, 20)}), mode="append")
    DeltaTable(table).optimize.compact()
    DeltaTable(table).vacuum(0, dry_run=control, enforce_retention_duration=False)
    write_deltalake(table, pa.table({"id": range(20, 30)}), mode="append")
    if not control:
        if not all("vacuumed" in train() for _ in range(2)):
            return True
        paceline.retire("clicks", job=job)
    return train() or sorted(trained) != [*range(20 if control else 10), *range(20, 30)]


verdict.conclude(verdict.on_patient_cluster, main)
