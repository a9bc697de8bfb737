"""A replica is away while the tables grow, within their limit. It returns with a long log, which
was budgeted for the small tables, and writes a peer's image beside it. Its disk fills and it exits,
and again at each restart. With --control it is not away. Needs root.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

DISK_MB = 1000  # It allows 242 MB of tables.
BATCH, DIM = 4000, 250
REPLICAS = [f"job/data/shard0-{letter}" for letter in "abc"]


def cli(*words):
    return subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)


def used():
    return [shutil.disk_usage(folder).used >> 20 for folder in REPLICAS]


def node_a():
    return next(node for node in paceline.status("job")["nodes"] if node["name"] == "shard0-a")


def main():
    os.chdir(tempfile.mkdtemp())
    need(cli("up", "--shards=1").returncode == 0 == cli("down").returncode, "a job is made")
    for folder in REPLICAS:
        shutil.copytree(folder, folder + ".old")
        subprocess.run(["mount", "-t", "tmpfs", f"-osize={DISK_MB}m", "-", folder], check=True)
        shutil.copytree(folder + ".old", folder, dirs_exist_ok=True)
    need(cli("up").returncode == 0, "it starts on small disks")

    worker = paceline.connect("job")
    table = worker.sparse("ads", DIM)
    ones = np.ones((BATCH, DIM), np.float32)

    def train(steps, batches):
        for number in range(steps):
            keys = np.arange(BATCH) + number % batches * BATCH
            worker.begin(60).push({table: (keys, ones)}).wait(60)

    train(385, 14)  # 54 MB of rows. The second snapshot of shard0-a is nearly due.
    print("MB used:", used())
    if not CONTROL:
        os.kill(node_a()["pid"], signal.SIGKILL)
    train(300, 60)  # 232 MB
    print(cli("table", "list").stdout)
    for _ in range(2):
        cli("up", "--timeout=20")
        while node_a()["state"] not in ("ok", "down"):
            time.sleep(0.2)
    full = Path("job/logs/shard0-a.log").read_text().count("No space left")
    print("expected: shard0-a catches up, since the table is within its limit")
    print(
        f"seen:     it is {node_a()['state']}, and ran out of disk {full} times. MB used:", used()
    )
    return full > 0


if __name__ == "__main__":
    conclude(main)
