"""A Delta table is emptied and filled with the same rows again, and the pass trains them a second
time.

By default the commit that empties the table also gives it a partition column, as one does to
partition a table anew. With --no-counts the table stays as it is, but its log has no row counts
(`writeStatsAsJson=false` and a checkpoint; also `CONVERT TO DELTA ... NO STATISTICS`), and the
refill comes in three commits. With --gap the log is cleaned after the refill's first commit, so the
delete lies in a gap, and the two later commits are trained again. With --control the table keeps
its layout, its counts and its log, and the refill is set aside.

Kind: wrong answer (rows are trained twice, and the files are not named)
Needs: plain use (--no-counts and --gap are rare)
Promise: D38 (docs/data-sources.md, Delta tables): "If a commit empties a partition, or a table that
  has none, later writes to it are set aside until they have brought as many rows as that commit
  deleted." For --gap: "Any partition may have been emptied in a gap, so the range above then covers
  all that the pass had seen."
Cause: Deletes.after_commit and owed_to (python/paceline/_files/delta_deletes.py) keep the debt
  under the old layout's key "[]", which no file of the new layout has. For --no-counts,
  rows_by_partition (python/paceline/_files/delta_table.py) counts such a file as one row, so the
  first append pays the whole debt. For --gap, owed_to uses the range only for a partition that has
  no rows at all after the gap.
"""
# Variants: --no-counts --gap

import sys

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

from verdict import conclude, need, on_cluster

NO_COUNTS, GAP = "--no-counts" in sys.argv, "--gap" in sys.argv


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            try:
                for step, batch in worker.steps(paceline.TablePass("clicks", scratch, batch=64)):
                    step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
            except paceline.InvalidArgument as error:
                print("refused:", error)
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
    twice = int((train() > 1).sum())
    print(f"expected: the refill of 900 rows is set aside\nseen: {twice} rows were trained twice")
    return twice > 0


if __name__ == "__main__":
    conclude(on_cluster, main)
