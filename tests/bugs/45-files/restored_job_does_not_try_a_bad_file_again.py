"""After `restore` into a new job, a file that was once unusable is not tried again, so its rows
stay untrained, though the script's options now fit it. It is named with a cause that no longer
holds.

Tuesday's script misspells a column, so the pass goes on without that day's file. The script is
mended. In the same job its next loop trains Tuesday. In a restored job no loop does, until the new
job has made as many versions as the old one had.

Kind: data left out, and a false warning.
Needs: plain use: any restore into a new job, as each Slurm run makes.
Promise: data.md: a bad file "is tried again when it changes, and by each new loop"; O10 and D1.
Cause: NamedFile.version is a version of the old job, and Ledger::TakeOver (ledger/restore.cc)
  copies it as it is, while versions start again. Folder._note_faults_of_others (_files/folder.py)
  takes a version above the loop's first for another worker's fresh finding, and skips the file.
  Supply.check and FindingsOf (ledger/surveys.cc) compare it too. Archived passes hold it as well.
"""

import os
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import CONTROL, conclude, in_folder, need


def arrive(name, **columns):
    pq.write_table(pa.table(columns), f"clicks/{name}.parquet")
    os.utime(f"clicks/{name}.parquet", (time.time() - 3600,) * 2)


def train(job, columns):
    """Returns how many rows the job has trained once."""
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        clicks = paceline.FilePass("clicks", "clicks", batch=2, columns=columns)
        for step, batch in worker.steps(clicks):
            step.push({seen: (batch["ad"].to_numpy(), np.ones(len(batch)))}).wait(60)
    with paceline.observe(job) as observer:
        return int((observer.read({"seen": np.arange(600)})["seen"] == 1).sum())


def main(folder):
    os.chdir(folder)
    os.mkdir("clicks")
    with (
        paceline.local_cluster(1, replicas=1) as first,
        paceline.local_cluster(1, replicas=1) as second,
    ):
        arrive("monday", ad=np.arange(200))
        train(first, ["ad"])
        arrive("tuesday", ad=np.arange(200, 400))
        need(train(first, ["add"]) == 200, "Tuesday's file is unusable")
        paceline.checkpoint("saved", first)
        paceline.restore("saved", second)
        arrive("wednesday", ad=np.arange(400, 600))
        rows = train(first if CONTROL else second, ["ad"])
    print(f"expected: 600 rows trained; seen: {rows}")
    return rows != 600


if __name__ == "__main__":
    conclude(in_folder, main)
