"""Thousands of named workers each leave a cursor of 16 KiB, in a job whose one table has one row.
The replica must keep its memory, or the job must refuse them. The control has short cursors.

Promise: docs/promises.md: memory is bounded
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import limited

import paceline

import verdict

WORKERS, CURSOR_BYTES = 2500, 16 if verdict.CONTROL else 16 << 10


def train(number):
    with (
        contextlib.suppress(paceline.PushRefused),
        paceline.connect("job", name=f"w{number}", timeout=120) as worker,
    ):
        table, cursor = worker.sparse("count", 1), os.urandom(CURSOR_BYTES)
        worker.begin(timeout=120).push({table: ([0], [[1.0]])}, cursor=cursor).wait(120)


def main(folder):
    limited.MEMORY_MB = 128
    limited.start(folder, "--replicas 1 --mode async --set departed_kept=5000")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(train, range(WORKERS)))
    limited.cli("checkpoint saved")
    return limited.has_overrun("afterwards")


verdict.conclude(verdict.in_folder, main)
