"""Ten snapshots are open on a shard whose table takes a fifth of its limit. A rollback keeps the
old table once, for all of them, but each counts it as its own. So the replicas drop the oldest "to
save memory", though they hold under half of what they may. With --control nothing is rolled back.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

ROWS, DIM = 40_000, 250  # 40 MB, of the 200 that `memory_mb = 400` allows.


def cli(*words):
    need(subprocess.run(["paceline", *words, "--job", "job"]).returncode == 0, words)


def main():
    os.chdir(tempfile.mkdtemp())
    cli("up", "--shards", "1")
    cli("down")
    file = Path("job/job.toml")
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 400"))
    cli("up")
    worker, observer = paceline.connect("job"), paceline.observe("job")
    table = worker.sparse("ads", DIM, values=(np.arange(ROWS), np.zeros((ROWS, DIM), np.float32)))
    cli("checkpoint", "saved")
    snapshots = []
    for _ in range(10):
        worker.begin().push({table: ([0], np.ones((1, DIM)))}).wait()
        snapshots.append(observer.snapshot())
    if not CONTROL:
        cli("restore", "saved", "--replace")
    seen = []
    for snapshot in snapshots:
        try:
            seen.append(int(snapshot.read({"ads": [0]})["ads"][0, 0]))
        except paceline.SnapshotLost:
            seen.append("lost")
    print("expected: 1 to 10; seen:", seen)
    return seen != list(range(1, 11))


if __name__ == "__main__":
    conclude(main)
