"""The manual says "a good copy trains just what was missing". If the damage was in a Parquet file's
first or last 16 KiB, the good copy passes for a new file: all its rows are trained, the sound ones
a second time, and `status` goes on asking for a good copy. With --control the damage is in the
middle.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster

ROWS = 60_000


def main(job, scratch, control):
    path = scratch / "hour07.parquet"
    table = pa.table({"id": np.arange(ROWS), "bid": np.random.default_rng(0).random(ROWS)})
    pq.write_table(table, path, row_group_size=10_000, write_page_checksum=True)
    good = path.read_bytes()
    damaged = bytearray(good)
    damaged[len(good) // 2 + 5000 if control else 3000] ^= 1
    path.write_bytes(damaged)

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.FilePass("clicks", scratch, batch=1000)):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
        return paceline.observe(job).read({"seen": np.arange(ROWS)})["seen"].ravel()

    assert (train() == 0).sum() == 10_000
    path.write_bytes(good)
    counts = train()
    print("expected: the good copy trains just the 10000 rows that were missing")
    print(f"seen: {(counts == 0).sum()} rows are missing, {(counts > 1).sum()} were trained twice")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
