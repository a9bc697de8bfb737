"""A trained Parquet file in a plain folder stays where it is. Each day an equal file is written to
day=N, and the pass is given that day's folder. No day is trained, and nothing warns.
In the control the first file lies in day=0.

Promise: docs/data-sources.md (Files): a copy in another partition, or outside its own, is new. The
  pass may be given any level of a table.
"""

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping


def main(job, scratch, control):
    def train(name):
        (scratch / name).mkdir()
        pq.write_table(pa.table({"id": range(3)}), scratch / name / "a.parquet")
        with paceline.connect(job) as worker:
            return sum(
                len(it)
                for _, it in skipping(worker.steps(paceline.FilePass("p", scratch / name, 8)))
            )

    verdict.need(train("day=0" if control else "base") == 3, "the first loop")
    print("expected: [3, 3, 3]\nseen:", rows := [train(f"day={day}") for day in (1, 2, 3)])
    return rows != [3, 3, 3]


verdict.conclude(verdict.on_patient_cluster, main)
