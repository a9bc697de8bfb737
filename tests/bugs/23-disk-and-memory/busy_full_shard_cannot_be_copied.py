"""A shard is at 95% of its limit, and a worker trains all its rows over and over. A checkpoint to a
slow destination must end, within the replica's memory, and hold one version. So must a reshard with
`--reshard`, and one of narrow rows with `--narrow`. In the control the shard is half as full.

Promise: docs/checkpoints.md#taking-one, docs/flow-control.md#memory
"""
# Variants: --reshard --narrow

import contextlib
import itertools
import subprocess
import sys

import limited
import numpy as np

import paceline

import verdict

NARROW = "--narrow" in sys.argv
RESHARDS = NARROW or "--reshard" in sys.argv
ROWS, DIM, PARTS = (70_000, 1, 105) if NARROW else (12_000, 64, 61)
PARTS //= 2 if verdict.CONTROL else 1


def main(folder):
    def push(step):
        return worker.begin(timeout=300).push({table: (keys + step % PARTS * ROWS, ones)})

    def saved_steps():
        counts = limited.first_values(np.arange(PARTS) * ROWS)
        verdict.need(np.all(np.diff(counts) <= 0) and counts[0] - counts[-1] <= 1, "one version")
        return counts.sum()

    limited.start(folder, "--replicas 1")
    worker = paceline.connect("job")
    table = worker.sparse("rows", DIM)
    keys, ones = np.arange(ROWS), np.ones((ROWS, DIM), np.float32)
    for step in range(PARTS):
        push(step).wait(120)
    (pid,) = limited.replicas()
    if RESHARDS:
        copy = subprocess.Popen(["paceline", "reshard", "2", "--job", "job", "--timeout", "300"])
    else:
        copy = limited.slow_checkpoint(20_000)
    for step in itertools.count(PARTS):
        ticket = push(step)
        with contextlib.suppress(OSError, TypeError):  # A reshard ends the old server.
            peak = limited.peak_of(pid)
        if copy.poll() is not None:
            break
    ticket.wait(120)
    print(f"exit code {copy.returncode} after {step} steps, at a peak of {peak} MB")
    if copy.returncode != 0 or peak > limited.MEMORY_MB or saved_steps() != step + 1:
        return True
    worker.close()
    if not RESHARDS:
        limited.cli("restore saved --replace")
        return not PARTS <= saved_steps() <= step + 1
    return False


verdict.conclude(verdict.in_folder, main)
