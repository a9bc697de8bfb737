"""A nearly full shard under Adam gets large async steps from four workers, and checkpoints are
taken. No replica may pass `memory_mb`. The control takes none.

Promise: docs/flow-control.md#copies
"""

import threading
import time

import limited
import numpy as np

import paceline

import verdict

ROWS, DIM, STEP = 942_400, 16, 140_000
VALUES = np.ones((STEP, DIM), np.float32)
workers = []


def train(rank):
    random = np.random.default_rng(rank)
    table = workers[rank].table("rows")
    while True:
        keys = random.integers(ROWS - STEP) + np.arange(random.integers(STEP // 3, STEP))
        workers[rank].begin().push({table: (keys, VALUES[: len(keys)])})


def main(folder):
    limited.start(folder, "--replicas 3 --mode async")
    workers.extend(paceline.connect("job", host_group="off") for _ in range(4))
    table = workers[0].sparse("rows", DIM, optimizer=paceline.Adam(0.01))
    for keys in np.split(np.arange(ROWS), 100):
        workers[0].begin().push({table: (keys, VALUES[: len(keys)])}).wait(120)
    for rank in range(4):
        threading.Thread(target=train, args=(rank,), daemon=True).start()
    for turn in range(6):
        if not verdict.CONTROL:
            paceline.checkpoint("series", "job", keep=1, timeout=120)
        time.sleep(5 if verdict.CONTROL else 1)
        if limited.has_overrun(f"after turn {turn}"):
            return True
    return False


verdict.conclude(verdict.in_folder, main)
