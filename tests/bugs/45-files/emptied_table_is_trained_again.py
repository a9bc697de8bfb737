"""A Delta table is emptied and filled with the same rows again, and the pass trained them a second
time.

By default the commit that empties the table also gives it a partition column, as one does to
partition a table anew. With --no-counts the table stays as it is, but its log has no row counts
(`writeStatsAsJson=false` and a checkpoint; also `CONVERT TO DELTA ... NO STATISTICS`), and the
refill comes in three commits. With --gap the log is cleaned after the refill's first commit, so the
delete lies in a gap. With --control the table keeps its layout, its counts and its log.

Promise: docs/data-sources.md (Delta tables): a delete stops the pass until an option is given
"""
# Variants: --no-counts --gap

import sys

import numpy as np
import pyarrow as pa
from backfills import trains_a_backfill
from deltalake import DeltaTable, write_deltalake

import paceline

from verdict import conclude, need, on_cluster

NO_COUNTS, GAP = "--no-counts" in sys.argv, "--gap" in sys.argv


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.TablePass("clicks", scratch, batch=64)):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
        return paceline.observe(job).read({"seen": np.arange(900)})["seen"]

    rows = pa.table({"id": np.arange(900), "day": np.arange(900) // 300})
    settings = {"delta.checkpoint.writeStatsAsJson": "false"} if NO_COUNTS and not control else None
    if GAP:
        settings = {"delta.logRetentionDuration": "interval 0 seconds"}
    write_deltalake(scratch, rows, configuration=settings)
    DeltaTable(scratch).create_checkpoint()
    need((train() == 1).all(), "the first loop trains each row")

    layout = None if NO_COUNTS or GAP or control else ["day"]
    write_deltalake(
        scratch, rows[:0], mode="overwrite", schema_mode="overwrite", partition_by=layout
    )
    need(not DeltaTable(scratch).file_uris(), "the table is empty")
    for first in 0, 300, 600:
        write_deltalake(scratch, rows[first : first + 300], mode="append")
        if GAP and not control and first == 0:
            DeltaTable(scratch).create_checkpoint()
            DeltaTable(scratch).cleanup_metadata()
    return trains_a_backfill(job, "clicks", scratch)


if __name__ == "__main__":
    conclude(on_cluster, main)
