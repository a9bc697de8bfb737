"""A worker that only reads does not set the pace to which a trainer's steps are trimmed.

A trainer takes 8 micro-batches of 0.03 s a step. Every 0.5 s, a logger takes a step in which it
reads, and pushes nothing. With --control the logger reads through an observer.

Promise: docs/modes.md, that only a laggard's step is trimmed.
"""

# Variants: --lockstep

import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude

LOGGER = f"""
import sys, time, paceline
while {CONTROL}:
    paceline.observe(sys.argv[1]).read(dict(t=[0]))
    time.sleep(0.5)
for step in paceline.connect(sys.argv[1], "logger").steps():
    step.read(dict(t=[0]))
    step.push()
    time.sleep(0.5)
"""


def main():
    mode = "lockstep" if "--lockstep" in sys.argv else None
    with paceline.local_cluster(1, mode=mode) as job, paceline.connect(job, "trainer") as worker:
        table, sizes = worker.sparse("t", 1), []
        logger = subprocess.Popen([sys.executable, "-c", LOGGER, job])
        for step, parts in worker.steps(range(10**6), micro_batches=8):
            sizes.append(len([time.sleep(0.03) for _ in parts]))
            step.push({table: ([0], [[1]])}, examples=sizes[-1])
            if len(sizes) == 30:
                break
        logger.kill()
    print("micro-batches in each step:", *sizes)
    return sum(size < 8 for size in sizes) > 5


conclude(main)
