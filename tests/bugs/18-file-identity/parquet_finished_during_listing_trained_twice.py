"""The manual says "Parquet is taken once it is whole", but a file whose writer finishes just after
a worker has looked at its size is taken twice: under the hash of its unfinished length, and then
under its own. The window is widest while a starting worker imports pyarrow, and that is when this
script's writer closes the file. With --control it closes the file two seconds later.
"""

import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster

WORKER = """
import sys
import numpy as np, paceline
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, batch in worker.steps(paceline.FilePass("clicks", sys.argv[2], batch=100, wait=1)):
        step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
"""


def main(job, scratch, control):
    table = pa.table({"id": np.arange(1000)})
    writer = pq.ParquetWriter(scratch / "hour07.parquet", table.schema)
    writer.write_table(table)
    process = subprocess.Popen([sys.executable, "-c", WORKER, job, str(scratch)])
    try:
        while "libarrow" not in Path(f"/proc/{process.pid}/maps").read_text():
            assert process.poll() is None
            time.sleep(0.002)
        time.sleep(2 if control else 0)
        writer.close()
        assert process.wait(60) == 0
    finally:
        process.kill()
    counts = paceline.observe(job).read({"seen": np.arange(1000)})["seen"].ravel()
    print("expected: each of the file's 1000 rows is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
