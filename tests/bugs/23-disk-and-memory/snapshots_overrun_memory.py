"""Servers have `memory_mb = 400`, and a table of 80 MB. Eight followers look at the job once a
minute, each at its own version. One `assign` of the table then makes every replica copy all of its
rows eight times, since the limit on such copies is applied only after the round. A control group
would kill all three, and again when they replay the round.

With --restart the table is written in small steps, and the limit holds. But a replica that is
started again replays its log with no limit at all. With --wide a few rows make up the table.
With --control there are no followers.
"""

# Variants: --restart --wide

import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

MEMORY_MB = 400
ROWS, DIM = (320, 62_500) if "--wide" in sys.argv else (80_000, 250)
RESTART = "--restart" in sys.argv
JOB = Path(tempfile.mkdtemp(), "job")


def cli(*words):
    subprocess.run(["paceline", *words, "--job", JOB], check=True, capture_output=True)


def peaks():
    pids = [file.read_text().split()[0] for file in sorted(JOB.glob("run/shard*.pid"))]
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return [int(re.search(r"VmHWM:\s+(\d+)", text)[1]) >> 10 for text in texts]


def main():
    cli("up", "--shards", "1")
    cli("down")
    file = JOB / "job.toml"
    text, found = re.subn(r"memory_mb = \d+", f"memory_mb = {MEMORY_MB}", file.read_text())
    file.write_text(text if found else text + f"\n[resources]\nmemory_mb = {MEMORY_MB}\n")
    cli("up")
    keys, ones = np.arange(ROWS), np.ones((ROWS, DIM), np.float32)
    worker = paceline.connect(JOB)
    table = worker.sparse("rows", DIM)

    def train(some):
        worker.begin().push({table: (some, ones[: len(some)])}).wait()

    for some in np.split(keys, 40):
        train(some)
    followers = []
    for _ in range(0 if CONTROL else 8):
        train(keys[:10])
        followers.append(paceline.follow(JOB, interval=60))
    if RESTART:
        for some in np.split(keys, 40):
            train(some)
        print("before the restart:", peaks())
        need(max(peaks()) <= MEMORY_MB, "the running replicas keep to their memory")
        cli("down")
        cli("up")
    else:
        worker.assign({table: (keys, ones)})
    time.sleep(2)
    print(f"expected: no replica passes {MEMORY_MB} MB. Their peaks:", peaks())
    return max(peaks()) > MEMORY_MB


if __name__ == "__main__":
    conclude(main)
