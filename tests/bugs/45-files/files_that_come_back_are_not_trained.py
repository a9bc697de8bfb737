"""The data's folder is away for two seconds, as when a mount drops. The loop waits on with all
files back, and ends without them.

It has `wait=15`, and trains 100 of 900 rows. The files stay named as gone, and only another loop
trains them. With --control the folder comes back under another name, and the same loop trains all.

Kind: broken promise
Needs: ordinary fault (with a `wait` under a minute; a longer one only stalls for that minute)
Promise: D17 (docs/data.md): "If a file goes missing or changes while it is being trained, its
  remaining rows wait until its bytes turn up at any path."
Cause: Folder.distrust (python/paceline/_files/folder.py) leaves a set-aside part's stamp out of
  every survey for 60 s, even if the file was only missing. A file that is back at its own path has
  that stamp.
"""

import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    folder = scratch / "data" / "clicks"
    folder.mkdir(parents=True)
    for n in range(9):
        pq.write_table(pa.table({"id": range(100 * n, 100 * n + 100)}), folder / f"{n}.parquet")
    back = folder.with_name("other") if control else folder
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        files = paceline.FilePass("clicks", scratch / "data", batch=10, wait=15)
        for number, (step, batch) in enumerate(worker.steps(files)):
            step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
            if number == 0:
                threading.Timer(2, folder.rename(scratch / "away").rename, [back]).start()
    once = int((paceline.observe(job).read({"seen": np.arange(900)})["seen"] == 1).sum())
    print(
        f"expected: 900 rows\nseen: {once}, with {len(list(back.iterdir()))} of 9 files back for "
        f"13 s"
    )
    return once != 900


if __name__ == "__main__":
    conclude(on_cluster, main)
