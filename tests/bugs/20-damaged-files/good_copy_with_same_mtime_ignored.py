"""A good copy of a damaged file is never trained if it has the damaged one's time of modification,
as it does when both come from `cp -p`, `rsync -a`, `wget` or a backup. `status` goes on asking for
a good copy. With --control the good copy gets the present time.
"""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster

ROWS = 60_000


def main(job, scratch, control):
    original, folder = scratch / "original.parquet", scratch / "clicks"
    folder.mkdir()
    path = folder / "hour07.parquet"
    table = pa.table({"id": np.arange(ROWS), "bid": np.random.default_rng(0).random(ROWS)})
    pq.write_table(table, original, row_group_size=10_000, write_page_checksum=True)
    damaged = bytearray(original.read_bytes())
    middle = len(damaged) // 2 + 5000
    damaged[middle : middle + 4096] = bytes(4096)
    path.write_bytes(damaged)
    shutil.copystat(original, path)

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.FilePass("clicks", folder, batch=1000)):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
        return paceline.observe(job).read({"seen": np.arange(ROWS)})["seen"].ravel()

    assert (train() == 0).sum() == 10_000
    (shutil.copy if control else shutil.copy2)(original, folder / ".incoming")
    (folder / ".incoming").rename(path)
    assert pq.read_table(path, page_checksum_verification=True).equals(table)
    train()
    counts = train()
    print("expected: the good copy trains the 10000 rows that were missing")
    print(f"seen: {(counts == 0).sum()} rows are still missing, {(counts > 1).sum()} doubled")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
