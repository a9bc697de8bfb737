"""A trained Parquet file is moved from `state=new/` to `state=done/`. To a pass without columns= it
is another file. With --delta, one hour of a table is deleted, and appended again with a new `run`
in every row. That stops the pass.

The control has plain folders, or keeps the `run`.
Promise: docs/data.md (The contract), and docs/data-sources.md (Delta tables)
"""
# Variants: --delta

import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from backfills import trains_a_backfill
from deltalake import DeltaTable, write_deltalake

import paceline

import verdict


def rows(run):
    return pa.table({"id": np.arange(300), "hour": np.arange(300) // 100, "run": [run] * 300})


def main(job, folder, control):
    def train(kind):
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(kind("clicks", folder, batch=100)):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})

    if "--delta" in sys.argv:
        write_deltalake(folder, rows(1))
        train(paceline.TablePass)
        DeltaTable(folder).delete("hour = 2")
        write_deltalake(folder, rows(1 if control else 2)[200:], mode="append")
        return trains_a_backfill(job, "clicks", folder)
    new, done = (folder / (it if control else f"state={it}") for it in ("new", "done"))
    new.mkdir()
    done.mkdir()
    pq.write_table(rows(1), new / "monday.parquet")
    train(paceline.FilePass)
    (new / "monday.parquet").rename(done / "monday.parquet")
    train(paceline.FilePass)
    counts = paceline.observe(job).read({"seen": range(300)})["seen"]
    return (counts != (1 if control else 2)).any()


verdict.conclude(verdict.on_patient_cluster, main)
