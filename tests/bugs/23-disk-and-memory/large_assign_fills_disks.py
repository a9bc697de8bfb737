"""A job has trained a small table for a while, so each replica's log is long. One `assign` then
brings the table close to its limit. Its round and the snapshot that it makes due do not fit beside
that log: a replica exits with `No space left on device`, and again at each restart. With --alone it
is the shard's only one. With --control the same rows are assigned in 16 calls. Needs root.
"""

# Variants: --alone

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

DISK_MB = 1000  # It allows 242 MB of tables.
ROWS, DIM, BATCH = 240_000, 250, 4000
REPLICAS = [f"job/data/shard0-{letter}" for letter in ("a" if "--alone" in sys.argv else "abc")]


def cli(*words):
    return subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)


def used():
    return [shutil.disk_usage(folder).used >> 20 for folder in REPLICAS]


def main():
    os.chdir(tempfile.mkdtemp())
    made = cli("up", "--shards=1", f"--replicas={len(REPLICAS)}")
    need(made.returncode == 0 == cli("down").returncode, "a job is made")
    for folder in REPLICAS:
        shutil.copytree(folder, folder + ".old")
        subprocess.run(["mount", "-t", "tmpfs", f"-osize={DISK_MB}m", "-", folder], check=True)
        shutil.copytree(folder + ".old", folder, dirs_exist_ok=True)
    need(cli("up").returncode == 0, "it starts on small disks")

    worker = paceline.connect("job")
    table = worker.sparse("ads", DIM)
    values = np.ones((ROWS, DIM), np.float32)

    def train(steps):
        for number in range(steps):
            keys = np.arange(BATCH) + number % 14 * BATCH
            worker.begin(20).push({table: (keys, values[:BATCH])}).wait(20)

    train(191)
    print("MB used before the assignment:", used())
    try:
        for keys in np.split(np.arange(ROWS), 16 if CONTROL else 1):
            worker.assign({table: (keys, values[keys])}, timeout=20)
        print(cli("table", "list").stdout)
        time.sleep(3)
        train(20)
    except paceline.Unavailable as error:
        print("the job has stopped:", error)
    for _ in range(2):
        print("paceline up:", cli("up", "--timeout=10").stderr.strip()[:300])
        time.sleep(2)
    print(
        [
            (it["name"], it["state"])
            for it in paceline.status("job")["nodes"]
            if it["role"] == "replica"
        ]
    )
    logs = sorted(Path("job/logs").glob("shard0-?.log"))
    full = {log.stem: log.read_text().count("No space left") for log in logs}
    print("expected: no replica runs out of disk, since the table is within its limit")
    print("seen:     times out of disk:", full, "MB used:", used())
    return any(full.values())


if __name__ == "__main__":
    conclude(main)
