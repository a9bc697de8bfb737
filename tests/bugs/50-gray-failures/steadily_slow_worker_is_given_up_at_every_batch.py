"""Three workers take 0.1 s a step, and a fourth always 1.5 s. Each has its own batches. Once the
slow one has shown its pace, its steps must be saved.

With --logger the job has just that trainer, and a worker that only reads, every 0.1 s. With
--control the slow worker takes one step before the others start.

Promise: docs/promises.md (When the fleet goes on without a worker)
"""

# Variants: --logger

import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude, need

OWN, SECONDS, LOGGER = 1.5, 30, "--logger" in sys.argv
FAST = """
import sys, time, paceline
worker = paceline.connect(sys.argv[1], sys.argv[2])
table = worker.sparse("t", 1)
for step in worker.steps():
    step.read({table: [0]})
    time.sleep(0.1)
    if sys.argv[2] != "logger":
        step.push({table: ([0], [[1]])}, examples=1)
"""


def main():
    with paceline.local_cluster(1) as job:
        worker = paceline.connect(job, "slow")
        table = worker.sparse("t", 1)
        for step, _ in worker.steps(range(1 if CONTROL else 0)):
            time.sleep(OWN)
            step.push({table: ([1], [[1]])}, examples=1)
        names = ["logger"] if LOGGER else ["a", "b", "c"]
        others = [subprocess.Popen([sys.executable, "-c", FAST, job, name]) for name in names]
        while paceline.status(job)["min_clock"] < 15:
            time.sleep(0.2)
        tickets, began = [], time.monotonic()
        try:
            for step, _ in worker.steps(range(1000), timeout=12):
                time.sleep(OWN)
                tickets.append(step.push({table: ([1], [[1]])}, examples=1))
                if time.monotonic() > began + SECONDS:
                    break
        except paceline.Unavailable as error:
            print(error)
        time.sleep(1)
        fates = [it.state for it in tickets]
        for other in others:
            other.kill()
        worker.close(20)
    print(f"in {time.monotonic() - began:.0f} s, its steps of {OWN} s were:", *fates)
    need("saved" in fates, "a step of the slow worker is saved")
    # From then on the job knows its pace. A busy machine may cost one step.
    return fates[fates.index("saved") :].count("dropped") >= 2


conclude(main)
