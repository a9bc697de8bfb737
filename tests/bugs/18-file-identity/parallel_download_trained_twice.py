"""A downloader such as `aws s3 sync` writes a file's ranges out of order under `NAME.8hexdigits`,
and then renames it and sets its time. The pass takes the Parquet file as whole as soon as its
footer is there, trains around the hole, and then trains all of the finished file again. With
--control the ranges arrive in order.
"""

import os
import subprocess
import sys
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster

ROWS = 60_000
WORKER = """
import sys
import numpy as np, paceline, pyarrow.parquet
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    print(flush=True)
    for step, batch in worker.steps(paceline.FilePass("clicks", sys.argv[2], batch=5000, wait=4)):
        step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
"""


def main(job, scratch, control):
    table = pa.table({"id": np.arange(ROWS), "bid": np.random.default_rng(0).random(ROWS)})
    pq.write_table(table, sink := pa.BufferOutputStream(), row_group_size=10_000)
    data = sink.getvalue().to_pybytes()
    part = len(data) // 4 + 1
    process = subprocess.Popen(
        [sys.executable, "-c", WORKER, job, str(scratch)], stdout=subprocess.PIPE
    )
    try:
        assert process.stdout.readline()
        temporary, path = scratch / "hour07.parquet.6eF5b5da", scratch / "hour07.parquet"
        with temporary.open("wb", buffering=0) as file:
            for arrived, index in enumerate([0, 1, 2, 3] if control else [0, 1, 3, 2]):
                time.sleep(1.5 if arrived == 3 else 0)  # One range is a little late.
                file.seek(index * part)
                file.write(data[index * part : (index + 1) * part])
        temporary.rename(path)
        os.utime(path, (1.7e9, 1.7e9))
        assert process.wait(60) == 0
    finally:
        process.kill()
    counts = paceline.observe(job).read({"seen": np.arange(ROWS)})["seen"].ravel()
    print(f"expected: each of the file's {ROWS} rows is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
