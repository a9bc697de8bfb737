"""While a checkpoint of a full shard writes to a slow destination, the operator gives the table a
`max_norm`. `--drop` drops it and fills another, and `--rollback` rolls the job back. No replica may
hold both tables. The control takes no checkpoint meanwhile.

Promise: docs/checkpoints.md#taking-one
"""
# Variants: --drop --rollback

import itertools
import sys

import limited
import numpy as np

import paceline

import verdict

ROWS, DIM = 4000, 250


def fill(name):
    ones = np.ones((ROWS, DIM), np.float32)
    with paceline.connect("job") as worker:
        table = worker.sparse(name, DIM)
        for first in itertools.count(0, ROWS):
            if limited.refusal_of(worker.begin().push({table: (first + np.arange(ROWS), ones)})):
                return


def main(folder):
    limited.start(folder)
    fill("rows")
    if "--rollback" in sys.argv:
        limited.cli("checkpoint earlier")
    if not verdict.CONTROL:
        limited.slow_checkpoint(200_000)
    if "--rollback" in sys.argv:
        limited.cli("restore earlier --replace")
    elif "--drop" in sys.argv:
        limited.cli("table drop rows")
        fill("others")
    else:
        limited.cli("table set rows max_norm=0.5")
    limited.cli("set window=3")  # No round is sealed while two are unapplied.
    limited.cli("set window=4")
    return limited.has_overrun("afterwards")


verdict.conclude(verdict.in_folder, main)
