"""A worker that refuses a cleaned Delta table has put its compacted file into the pass already.

A worker that listed the table before then trains that file, so every row is trained twice. In the
control no second worker starts.
"""

import json
import os
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict

ROWS = 6000
PEER = """
import sys, paceline
with paceline.connect(sys.argv[1]) as worker:
    next(iter(worker.steps(paceline.FilePass("clicks", sys.argv[2], batch=100))))
"""


def add(folder, version, name, begin, end):
    pq.write_table(pa.table({"ad": np.arange(begin, end)}), folder / name, row_group_size=500)
    commit = folder / "_delta_log" / f"{version:020}.json"
    commit.write_text(json.dumps({"add": {"path": name}}))


def compact_and_clean(folder):
    log = folder / "_delta_log"
    add(folder, 3, "empty.parquet", 0, 0)
    pq.write_table(pa.table({"ad": np.arange(ROWS)}), folder / "c.parquet")
    live = [{"add": {"path": name}} for name in ("c.parquet", "empty.parquet")]
    pq.write_table(pa.Table.from_pylist(live), log / f"{3:020}.checkpoint.parquet")
    for version in 0, 1:
        os.unlink(log / f"{version:020}.json")


def main(job, folder, control):
    (folder / "_delta_log").mkdir()
    add(folder, 0, "a.parquet", 0, ROWS // 2)
    add(folder, 1, "b.parquet", ROWS // 2, ROWS)
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        try:
            loop = worker.steps(paceline.FilePass("clicks", folder, batch=100))
            for number, (step, batch) in enumerate(loop):
                ids = batch["ad"].to_numpy()
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
                if number == 40:
                    with worker.paused():
                        compact_and_clean(folder)
                        if not control:
                            command = [sys.executable, "-c", PEER, str(job), str(folder)]
                            peer = subprocess.run(command, capture_output=True, text=True)
                            print("the peer:", peer.stderr[-250:])
        except ValueError as error:
            print(error)
    counts = paceline.observe(job).read({"seen": np.arange(ROWS)})["seen"].ravel().astype(int)
    print("rows by the times that they were trained:", np.bincount(counts))
    return (counts > 1).any()


verdict.conclude(verdict.on_cluster, main)
