"""Starting rows, assignments and restores may pass a shard's limit by an eighth. A replica then
budgets its log as if its disk were an eighth larger too. Writing to existing rows fills the disks,
and the replicas exit, again at each restart. With --control the table is just within the limit.
Needs root.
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

DISK_MB = 2000  # It allows 492 MB of tables.
DIM = 250
REPLICAS = [f"job/data/shard0-{letter}" for letter in "abc"]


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
    rows = 480_000 if CONTROL else 540_000  # 94% and 106% of the limit
    keys, values = np.arange(rows), np.ones((rows, DIM), np.float32)
    worker.sparse("ads", DIM, values=(keys, values))
    print(cli("table", "list").stdout)

    def train(part):
        other = paceline.connect("job", host_group="off")
        other.table("ads")
        for _ in range(12):
            other.begin(20).push({"ads": (keys[part::4], values[part::4])})
        other.close(20)

    paceline.set_mode("async", "job")
    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(train, range(4)))
    except paceline.Unavailable as error:
        print("the job has stopped:", error)
    for _ in range(1):
        print("paceline up:", cli("up", "--timeout=5").stderr.strip()[:300])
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
    print("expected: no replica runs out of disk, since the job accepted the table")
    print("seen:     times out of disk:", full, "MB used:", used())
    return any(full.values())


if __name__ == "__main__":
    conclude(main)
