"""A Delta table keeps its last two days: each day appends new rows and deletes the oldest day.
One day it is emptied and reloaded. From then on no new day was trained, for as many days as
retention had ever deleted. The pass skips changes, and skips through the reload.
The control has no reload.

Promise: docs/data-sources.md (Delta tables): with skip_changes=True every append is trained
"""

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict
from skips import skipping


def main(job, scratch, control):
    table = scratch / "clicks"

    def train(**options):
        with paceline.connect(job) as worker:
            loop = worker.steps(
                paceline.TablePass("clicks", table, 64, skip_changes=True, **options)
            )
            return sorted({day for _, batch in skipping(loop) for day in batch["day"].to_pylist()})

    def live(day):
        rows = pa.table({"id": range(10 * day, 10 * day + 10), "day": [day] * 10})
        write_deltalake(table, rows, mode="append")
        DeltaTable(table).delete(f"day <= {day - 2}")
        return train()

    verdict.need([it for day in range(10) for it in live(day)] == list(range(10)), "the first days")
    if not control:
        kept = DeltaTable(table).to_pyarrow_table()
        DeltaTable(table).delete()
        write_deltalake(table, kept, mode="append")
        verdict.need(not train(skip_through=DeltaTable(table).version()), "the reload is skipped")
    trained = [it for day in range(10, 20) for it in live(day)]
    print("expected: days 10 to 19\nseen:", trained)
    return trained != list(range(10, 20))


verdict.conclude(verdict.on_patient_cluster, main)
