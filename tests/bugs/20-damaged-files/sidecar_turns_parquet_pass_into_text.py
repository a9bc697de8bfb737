"""A folder of Parquet files has a manifest beside them, which the pass leaves out. If a worker
starts when the trained files have been deleted, it takes the manifest's lines for examples, and
then refuses every Parquet file that comes as "not text". With --control the trained file is kept.
"""

import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    lines = []

    def arrive(name, first):
        pq.write_table(pa.table({"id": np.arange(first, first + 100)}), scratch / ".new")
        (scratch / ".new").rename(scratch / name)

    def train(wait):
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in skipping(
                worker.steps(paceline.FilePass("clicks", scratch, 64, wait=wait))
            ):
                if isinstance(batch, list):
                    lines.extend(batch)
                else:
                    step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})

    (scratch / "manifest.json").write_text('{"source": "clicks"}\n')
    arrive("monday.parquet", 0)
    train(wait=0)
    if not control:
        (scratch / "monday.parquet").unlink()
    (timer := threading.Timer(3, arrive, ["tuesday.parquet", 100])).start()
    train(wait=8)
    timer.join()
    counts = paceline.observe(job).read({"seen": np.arange(200)})["seen"].ravel()
    print("expected: the pass goes on with Parquet, and trains Tuesday's 100 rows")
    print(f"seen: {(counts == 0).sum()} rows not trained; text handed out as a batch: {lines}")
    return bool(lines or (counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
