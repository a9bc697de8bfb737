"""A Delta file that is missing for a moment is never trained if the table's log has no row counts.

The log has none after a checkpoint with `writeStatsAsJson=false`, or after `CONVERT TO DELTA ... NO
STATISTICS`. One of three files is away during the first loop, as while a table is copied. It is put
back, as the warning asks. No later loop trains it, and `admit` refuses it. With --control the log
has counts, and the next loop trains it.

Kind: lost data (the rows are named, but nothing can have them trained)
Needs: rare (a log without counts, and a file that is missing or damaged when the pass first meets
  it)
Promise: D40 (docs/data-sources.md, Delta tables): "A file that is missing or damaged is named, and
  the next loop tries its remaining rows again."
Cause: DeltaSource._read (python/paceline/_files/delta.py) sends a fault with no items, and the
  cursor moves past the file. `retries` revives only parts (TakeParts in
  src/core/protocol/ledger/surveys.cc), and this file has none.
"""

from contextlib import suppress

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    table = scratch / "clicks"

    def train():
        with paceline.connect(job) as worker, suppress(paceline.InvalidArgument):
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.TablePass("clicks", table, batch=64)):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
        return int((paceline.observe(job).read({"seen": np.arange(900)})["seen"] == 1).sum())

    rows = pa.table({"id": np.arange(900), "day": np.arange(900) // 300})
    settings = None if control else {"delta.checkpoint.writeStatsAsJson": "false"}
    write_deltalake(table, rows, partition_by=["day"], configuration=settings)
    DeltaTable(table).create_checkpoint()
    file = next(table.glob("day=1/*.parquet"))
    file.rename(scratch / "away")
    first = train()
    (scratch / "away").rename(file)
    later = [train(), train()]
    print(f"expected: 900 rows once the file is back\nseen: {first} without it, then {later}")
    if later[-1] != 900:
        try:
            paceline.admit("clicks", file.name, job=job)
        except paceline.InvalidArgument as error:
            print("admit:", error)
    return later[-1] != 900


if __name__ == "__main__":
    conclude(on_cluster, main)
