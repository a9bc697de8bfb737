"""A job with `--durability memory` has a nearly full shard, and four workers push large steps in
async. A replica that is paused for some seconds, or (`--checkpoint`) that holds its rounds back
for a checkpoint, must not pass `memory_mb`. The control has neither. `--disk` has disk durability.

Promise: docs/flow-control.md#memory
"""

# Open: with no disk to go back to, a replica keeps its old tables while it rebuilds.
import os
import signal
import sys
import threading
import time

import limited
import numpy as np

import paceline

import verdict

ROWS, DIM, STEP = 730_000, 64, 100_000
VALUES = np.ones((STEP, DIM), np.float32)
workers = []


def train(rank):
    random = np.random.default_rng(rank)
    table = workers[rank].table("rows")
    while True:
        keys = random.integers(ROWS - STEP) + np.arange(random.integers(STEP // 2, STEP))
        workers[rank].begin().push({table: (keys, VALUES[: len(keys)])})


def main(folder):
    durability = "disk" if "--disk" in sys.argv else "memory"
    limited.start(folder, f"--replicas 3 --mode async --durability {durability}")
    workers.extend(paceline.connect("job", host_group="off") for _ in range(4))
    table = workers[0].sparse("rows", DIM)
    for keys in np.split(np.arange(ROWS), 100):
        workers[0].begin().push({table: (keys, VALUES[: len(keys)])}).wait(120)
    for rank in range(4):
        threading.Thread(target=train, args=(rank,), daemon=True).start()
    for turn in range(9):
        if "--checkpoint" in sys.argv and not verdict.CONTROL:
            paceline.checkpoint("series", "job", keep=1, timeout=120)
        elif not verdict.CONTROL:
            os.kill(pid := limited.replicas()[turn % 3], signal.SIGSTOP)
            time.sleep(2)
            os.kill(pid, signal.SIGCONT)
        time.sleep(3 if verdict.CONTROL else 1)
        if limited.has_overrun(f"after turn {turn}"):
            return True
    return False


verdict.conclude(verdict.in_folder, main)
