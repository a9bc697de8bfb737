"""A trained Parquet file that is moved from `state=new/` to `state=done/` is trained again, in
silence, though the pass reads no such column.

With --control the folders are `new/` and `done/`.
Kind: wrong answer (rows are trained twice)
Needs: plain use
Promise: D1 (docs/data.md, The contract): "Each row is then trained once, however files are moved".
  Rule 1 there states this exception.
Cause: a file's hash in python/paceline/_files covers all its partition values, even those that
  `columns=` leaves out.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(
                paceline.FilePass("clicks", scratch, batch=64, columns=["id"])
            ):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
        return paceline.observe(job).read({"seen": np.arange(500)})["seen"]

    new, done = (scratch / (it if control else f"state={it}") for it in ("new", "done"))
    new.mkdir(), done.mkdir()
    pq.write_table(pa.table({"id": np.arange(500)}), new / "monday.parquet")
    verdict.need((train() == 1).all(), "the first loop trains each row")
    (new / "monday.parquet").rename(done / "monday.parquet")
    twice = int((train() > 1).sum())
    print(f"{twice} of 500 rows were trained twice")
    return twice > 0


verdict.conclude(verdict.on_cluster, main)
