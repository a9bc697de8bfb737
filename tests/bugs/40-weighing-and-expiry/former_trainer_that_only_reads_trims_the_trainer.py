"""A worker pushes one step, and from then on only reads, every 0.5 s. The only trainer's steps must
keep their 8 micro-batches. With --control that worker has never pushed.

Promise: docs/modes.md, that only a laggard's step is trimmed.
"""

import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude

LOGGER = f"""
import sys, time, paceline
worker = paceline.connect(sys.argv[1], "logger")
if not {CONTROL}:
    worker.begin().push(dict(t=([0], [[1]])), examples=1).wait()
for step in worker.steps():
    step.read(dict(t=[0]))
    step.push()
    time.sleep(0.5)
"""


def main():
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job, "trainer") as worker:
        table, sizes = worker.sparse("t", 1), []
        logger = subprocess.Popen([sys.executable, "-c", LOGGER, job])
        end = time.monotonic() + 15
        for step, parts in worker.steps(range(10**6), micro_batches=8):
            sizes.append(len([time.sleep(0.03) for _ in parts]))
            step.push({table: ([0], [[1]])}, examples=sizes[-1])
            if time.monotonic() > end:
                break
        logger.kill()
    print("micro-batches in the last steps:", *sizes[-30:])
    return sum(size < 8 for size in sizes[-30:]) > 5


conclude(main)
