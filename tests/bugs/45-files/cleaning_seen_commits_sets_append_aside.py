"""A plain append to a Delta table is set aside as lying in a gap, though only commits that the pass
had seen were cleaned.

The pass has trained version 0. Version 1 appends, and gets a checkpoint, so the expired version 0
is cleaned from the log, as after a quiet month. Commit 1 is still there, and only adds a file. With
--control the log is not cleaned.

Kind: broken promise (the rows are named, and `admit` trains them)
Needs: rare (the oldest commit that is left is the first that the pass has not seen)
Promise: D36, D39 (docs/data-sources.md, Delta tables): the pass trains "each commit that only adds
  files". A gap is where "commits were cleaned from the log before the pass saw them".
Cause: DeltaSource._change (python/paceline/_files/delta.py) compares two snapshots, and calls it a
  gap if the earlier cannot be built.
"""

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

from skips import skipping
from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker:
            return sum(
                len(batch)
                for _, batch in skipping(worker.steps(paceline.TablePass("clicks", scratch, 64)))
            )

    expired = {"delta.logRetentionDuration": "interval 0 seconds"}
    write_deltalake(scratch, pa.table({"id": range(500)}), configuration=expired)
    need(train() == 500, "the first loop")
    write_deltalake(scratch, pa.table({"id": range(500, 900)}), mode="append")
    DeltaTable(scratch).create_checkpoint()
    if not control:
        DeltaTable(scratch).cleanup_metadata()
    need((scratch / "_delta_log" / f"{1:020}.json").exists(), "the new commit is in the log")
    trained = train()
    print(f"expected: the append's 400 rows\nseen: {trained}")
    return trained != 400


if __name__ == "__main__":
    conclude(on_cluster, main)
