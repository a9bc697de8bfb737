"""With `drop_last`, workers skip whole batches of good Parquet rows if some files are bad.

Four workers share twelve good files and twelve damaged ones. Each drops a short batch of its own.
In the control there are no damaged files.
"""

# Open: expected to fail.

import itertools
import os
import subprocess
import sys
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict

TIMES = itertools.count(int(time.time()) - 1000)


def put(path, data):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(data)
    os.utime(path, (next(TIMES),) * 2)


def work(job, folder):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        for step, batch in worker.steps(paceline.FilePass("clicks", folder, 100, drop_last=True)):
            time.sleep(0.1)
            step.push({seen: (np.array(batch["ad"]), np.ones(len(batch)))})


def main(job, folder, control):
    for n in range(12):
        pq.write_table(pa.table({"ad": np.arange(1000) + 1000 * n}), folder / f"{n:02}a.parquet")
        if not control:
            path = folder / f"{n:02}b.parquet"
            pq.write_table(pa.table({"ad": np.arange(7) + 20000 + 7 * n}), path)
            put(path, b"PAR1" + b"\xff" * 8 + path.read_bytes()[12:])
    workers = [subprocess.Popen([sys.executable, __file__, "work", job, folder]) for _ in range(4)]
    verdict.need(not any(each.wait() for each in workers), "the workers end")
    counts = paceline.observe(job).read({"seen": np.arange(12000)})["seen"]
    print("good rows that were skipped, with a batch of 100:", (counts == 0).sum())
    return (counts == 0).sum() >= 100


if sys.argv[1:2] == ["work"]:
    sys.exit(work(*sys.argv[2:]))


verdict.conclude(verdict.on_cluster, main)
