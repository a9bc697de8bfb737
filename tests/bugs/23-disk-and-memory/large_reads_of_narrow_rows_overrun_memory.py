"""Observers each read all 9 million rows of a narrow table at once, as ranks that validate or save
do. All get their rows, and no replica passes `memory_mb`. The control reads one after another.

Promise: docs/flow-control.md#memory
"""

from concurrent.futures import ThreadPoolExecutor

import limited
import numpy as np

import paceline

import verdict

KEYS = np.arange(9_000_000, dtype=np.uint64)
workers = []


def read(_):
    return (limited.first_values(KEYS) == 1).all()


def main(folder):
    limited.start(folder, "--replicas 3 --mode async")
    workers.append(paceline.connect("job"))
    table = workers[0].sparse("rows", 1)
    for keys in np.split(KEYS, 20):
        workers[0].begin().push({table: (keys, np.ones(len(keys), np.float32))}).wait(120)
    verdict.need(not limited.has_overrun("when full"), "a full table within the memory")
    are_right = list(ThreadPoolExecutor(1 if verdict.CONTROL else 12).map(read, range(12)))
    return limited.has_overrun("after the reads") or not all(are_right)


verdict.conclude(verdict.in_folder, main)
