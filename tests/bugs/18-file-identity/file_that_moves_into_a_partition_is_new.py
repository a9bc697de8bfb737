"""A trained Parquet file that moves into a partition's folder is another file, and is trained.

b.parquet, a copy of a.parquet, is named and deleted. a.parquet is renamed c.parquet, which the pass
sees. Then a copy in `day=1` takes its place. With --control that folder is no partition, and the
file is known.
Promise: docs/data.md (The contract): a file is known by its bytes and its partition values
"""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster


def main(job, folder, control):
    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.FilePass("clicks", folder, batch=500)):
                step.push({seen: (np.array(batch["ad"]), np.ones(len(batch["ad"])))})

    pq.write_table(pa.table({"ad": np.arange(3000)}), folder / "a.parquet")
    train()
    shutil.copy2(folder / "a.parquet", folder / "b.parquet")
    train()
    (folder / "b.parquet").unlink()
    path = (folder / "a.parquet").rename(folder / "c.parquet")
    train()
    (day := folder / ("day1" if control else "day=1")).mkdir()
    shutil.copy(path, day)
    path.unlink()
    train()
    counts = paceline.observe(job).read({"seen": np.arange(3000)})["seen"]
    print("times trained:", np.unique(counts))
    return bool((counts != (1 if control else 2)).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
