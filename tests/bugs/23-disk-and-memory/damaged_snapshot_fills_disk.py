"""A replica of a nearly full shard finds its snapshot damaged, sets it aside, and heals from a
peer. It counts that file as room that it may use, so later training fills its disk, and it exits.
With --control the operator deletes the file at once. Needs root.
"""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need, wait_until

DISK_MB = 1000  # It allows 242 MB of tables.
BATCHES, BATCH, DIM = 61, 4000, 250  # 237 MB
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
            worker.begin(60).push({table: (keys, ones)})
        worker.begin(60).push().wait(60)

    train(120, BATCHES)
    print(cli("table", "list").stdout)
    snapshot = Path(REPLICAS[0], "snapshot")
    while not snapshot.exists() or snapshot.stat().st_size < 230 << 20:
        train(BATCHES, BATCHES)
    os.kill(node_a()["pid"], signal.SIGKILL)
    wait_until(lambda: node_a()["state"] == "down", "it dies")
    with snapshot.open("r+b") as file:
        file.seek(100 << 20)
        file.write(b"damage")
    cli("up", "--timeout=60")
    wait_until(lambda: node_a()["state"] == "ok", "it heals")
    if CONTROL:
        Path(f"{snapshot}.damaged").unlink()
    train(600, BATCHES)
    cli("up", "--timeout=20")
    train(10, BATCHES)
    full = Path("job/logs/shard0-a.log").read_text().count("No space left")
    print("expected: shard0-a keeps running, since the table is within its limit")
    print(
        f"seen:     it is {node_a()['state']}, and ran out of disk {full} times. MB used:", used()
    )
    return full > 0


if __name__ == "__main__":
    conclude(main)
