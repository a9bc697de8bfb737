"""What every step pushes, so that each read shows exactly which steps it holds.

A worker's name owns a lane: two columns of every row of the four COUNTERS tables. Each of its
steps adds 1 and a random token there, so a row gives, for every lane, how many steps its shard
has applied and which. Each step also adds 1 to cells of its own in the table "steps", which settle
its fate. A row is the sum of SPREAD parts, which keeps each float small enough for bf16 to carry
exactly. The same cells in "rated" show the learning rate that a step met, and in "fleeting" when
they expire. Every row of "adapted" gets the same gradients, so under Adam they must stay equal,
as must their moving averages, and the blocks of "curved" under Shampoo.
A weightless step adds only to its cells in "tallies".
In "admitted" the steps of one clock share their cells. In a run with clipping the COUNTERS are all
additive, and "rated" shows the factor too. client.cc repeats these numbers.
"""

import json
import os
import time
from pathlib import Path

import numpy as np

LANES = 8
WIDTH = 2 * LANES
ROWS = np.arange(24, dtype=np.uint64)  # Enough to reach each of three shards.
LARGE_ROWS = np.arange(1024, dtype=np.uint64)  # 4 MB, in a run with large steps.
SPREAD = 64
DENSE_ROWS = 48
CELLS = 24
BLOCKS = 6  # Each is LANES x LANES.
AVERAGE = 0.9
COUNTERS = ("added", "descended", "dense", "tower")
LEARNED = ("descended", "tower")  # Only these may be previewed.
QUERIES = {"added": ROWS, "descended": ROWS, "dense": None, "tower": None}
PASS_ITEMS = 600
EXPIRE_AFTER = 50
MIN_COUNT = 3
TIMEOUT = 1.0
SMALL_TOKEN = 5  # Sums of these stay exact in bf16.
CLIP_NORM = 8000  # About that of a clock's gradient.


def cells(steps):
    return np.asarray(steps, dtype=np.uint64)[:, None] * CELLS + np.arange(CELLS, dtype=np.uint64)


def distinct_rows(values):
    return sorted(set(map(tuple, values.reshape(-1, SPREAD, WIDTH).sum(axis=1).tolist())))


def distinct_blocks(values):
    return np.unique(np.reshape(values, (BLOCKS, -1)), axis=0).tolist()


def counters(read):
    return {table: distinct_rows(read[table]) for table in COUNTERS}


def fates(steps, values):
    """Pairs each step that left any trace with the distinct values of its cells."""
    rows = np.reshape(values, (-1, CELLS)).tolist()
    return [(step, sorted(set(row))) for step, row in zip(steps, rows, strict=True) if any(row)]


class Recorder:
    """Appends one JSON line an event, in Unix time, unbuffered so that a SIGKILL loses nothing."""

    def __init__(self, path):
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

    def __call__(self, event, **fields):
        line = json.dumps({"event": event, "at": time.time(), **fields})
        os.write(self.file, line.encode() + b"\n")
