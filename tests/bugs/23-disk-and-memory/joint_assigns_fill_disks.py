"""Several workers each `assign` the same rows at once, as ranks do that all load the same weights.
The table takes two thirds of what the disk allows. One round takes all their uploads, unsummed, and
is larger than the disk: every replica exits with `No space left on device`. With --control they
take turns. Needs root.
"""

import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

DISK_MB = 400  # It allows 92 MB of tables.
WORKERS, ROWS, DIM = 12, 60_000, 250  # 58 MB
REPLICAS = [f"job/data/shard0-{letter}" for letter in "abc"]


def cli(*words):
    return subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)


def states():
    return [node["state"] for node in paceline.status("job")["nodes"] if node["role"] == "replica"]


def main():
    os.chdir(tempfile.mkdtemp())
    need(cli("up", "--shards=1").returncode == 0 == cli("down").returncode, "a job is made")
    for folder in REPLICAS:
        shutil.copytree(folder, folder + ".old")
        subprocess.run(["mount", "-t", "tmpfs", f"-osize={DISK_MB}m", "-", folder], check=True)
        shutil.copytree(folder + ".old", folder, dirs_exist_ok=True)
    need(cli("up").returncode == 0, "it starts on small disks")

    workers = [paceline.connect("job", host_group="off") for _ in range(WORKERS)]
    for worker in workers:
        worker.sparse("ads", DIM)
    keys, values = np.arange(ROWS), np.ones((ROWS, DIM), np.float32)

    def write(rank):
        workers[rank].assign({"ads": (keys, values)}, timeout=15)

    try:
        with ThreadPoolExecutor(1 if CONTROL else WORKERS) as pool:
            for _ in range(3):
                list(pool.map(write, range(WORKERS)))
    except paceline.Unavailable as error:
        print("the job has stopped:", error, states())
        print("paceline up:", cli("up", "--timeout=8").stderr.strip()[:300])
        time.sleep(3)
    print("replicas:", states(), "MB used:", [shutil.disk_usage(it).used >> 20 for it in REPLICAS])
    logs = sorted(Path("job/logs").glob("shard0-?.log"))
    full = {log.stem: log.read_text().count("No space left") for log in logs}
    print("expected: no replica runs out of disk, since the table is far within its limit")
    print("seen:     times out of disk:", full)
    return any(full.values())


if __name__ == "__main__":
    conclude(main)
