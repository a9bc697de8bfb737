"""A job whose sparse table is within its disk limit is rolled back a few times, and trains on with
small steps. A restore is logged in rounds of 32 MB, so its log segments grow to three times their
size. They are recycled at that size, but the disk's budget counts only what is logged anew. The
replicas' disks fill up, the shard loses its majority, and the job stops. With --control the job
trains just as much, and is not rolled back. Needs root.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

import paceline

from verdict import conclude

DISK_MB = 640  # It allows 151 MB of tables.
ROWS, DIM, BATCH = 148_000, 250, 2000
REPLICAS = [f"job/data/shard0-{letter}" for letter in "abc"]


def cli(*words):
    command = ["paceline", *words, "--job", "job"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip()[:300])
    return done.returncode


def start_on_small_disks():
    assert cli("up", "--shards", "1", "--mode", "lockstep") == 0
    assert cli("down") == 0
    for folder in REPLICAS:
        shutil.copytree(folder, folder + ".old")
        subprocess.run(["mount", "-t", "tmpfs", f"-osize={DISK_MB}m", "-", folder], check=True)
        shutil.copytree(folder + ".old", folder, dirs_exist_ok=True)
    assert cli("up") == 0


def train(steps):
    """Steps of 2 MB, which after the first pass bring no new rows."""
    values = np.ones((BATCH, DIM), np.float32)
    with paceline.connect("job", timeout=15) as worker:
        table = worker.sparse("ads", dim=DIM, timeout=15)
        for number in range(steps):
            keys = (np.arange(BATCH) + number * BATCH) % ROWS
            worker.begin(timeout=15).push({table: (keys, values)}).wait(15)


def out_of_space():
    logs = sorted(Path("job/logs").glob("shard0-?.log"))
    return [log.stem for log in logs if "No space left" in log.read_text()]


def main():
    start_on_small_disks()
    train(ROWS // BATCH)
    assert cli("table", "list") == 0
    assert cli("checkpoint", "saved") == 0
    try:
        for steps in (10, 100, 40, 110, 70, 20, 90, 60, 110, 30, 80, 110):
            if "--control" not in sys.argv and cli("restore", "saved", "--replace", "--timeout=15"):
                break
            train(steps)
            print("MB used:", [shutil.disk_usage(folder).used >> 20 for folder in REPLICAS])
    except paceline.Unavailable as error:
        print("the job has stopped:", error)
    full = out_of_space()
    print("expected: no replica runs out of disk, since the table is within its limit")
    print("seen:     out of disk:", full)
    return 1 if full else 0


def in_scratch():
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        try:
            return main()
        finally:
            cli("down")
            subprocess.run(["umount", *REPLICAS])


if __name__ == "__main__":
    conclude(in_scratch)
