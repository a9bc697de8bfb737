"""A rollback listed an undone file by a name that every day's folder has, so the operator could not
tell which file to take away. With --list the pass is given each day's folder, and with --glob a
pattern. In the control the files' names differ.

Promise: docs/data.md: `restore` lists the undone files
"""
# Variants: --list --glob

import sys

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def main(job, scratch, control):
    folder = scratch / "clicks"

    def train(day):
        path = folder / f"2027-01-0{day}" / f"part-{day * control}.parquet"
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"ad": [day] * 10}), path)
        files = folder / "*" / "*.parquet" if "--glob" in sys.argv else folder
        if "--list" in sys.argv:
            files = sorted(folder.iterdir())
        with paceline.connect(job) as worker:
            table = worker.dense("w", size=1)
            for step, batch in worker.steps(paceline.FilePass("clicks", files, batch=10)):
                step.push({table: [1.0]}, examples=len(batch))
        return str(path.relative_to(folder))

    train(1)
    train(2)
    paceline.checkpoint(scratch / "good", job)
    third = train(3)
    undone = paceline.restore(scratch / "good", job, replace=True)["undone_files"]
    print("undone:", undone)
    return undone != {"clicks": [third]}


verdict.conclude(verdict.on_patient_cluster, main)
