"""A job's only trainer skips to the clock of a worker that trains nothing, and so ends early.

The trainer runs the manual's first loop, until `step.clock` is 100. Beside it a quicker logger
pushes weightless counts. The trainer now takes at most about 20 steps in place of 100. With
--control the logger keeps to the trainer's pace.

Kind: data left out, and a regression: under 0.8.0 it takes all 100
Needs: plain use (as many quick loggers as trainers, and an end or a schedule that goes by clocks)
Promise: docs/python.md: "a laggard skips to the fleet's clock"; docs/modes.md, of the fleet: a
  worker "whose steps are all empty or weightless does not count"
Cause: Ledger::MeasureClocks takes `upper_median` over all live workers, with those that only watch,
  and Membership::NextClockAfter skips to it.
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude

CLOCKS = 100


def log(job, trained):
    with paceline.connect(job, "logger") as worker:
        counts = worker.sparse("counts", 1)
        for step in worker.steps():
            if step.clock >= CLOCKS:
                break
            if CONTROL:
                trained.acquire()
            step.push({counts: ([1], [[1]])}, weightless=True)


def main():
    with paceline.local_cluster(1, replicas=1, min_workers=2, silent_timeout=60) as job:
        trained, steps = threading.Semaphore(0), 0
        logger = threading.Thread(target=log, args=(job, trained), daemon=True)
        logger.start()
        with paceline.connect(job, "trainer") as worker:
            model = worker.sparse("model", 1, optimizer=paceline.SGD(lr=1))
            for step in worker.steps():
                if step.clock >= CLOCKS:
                    break
                time.sleep(0.05)
                step.push({model: ([0], [[-1]])}, examples=1)
                steps += 1
                trained.release()
        logger.join(60)
        print(f"the trainer took {steps} steps in {CLOCKS} clocks")
        return steps < 0.8 * CLOCKS


if __name__ == "__main__":
    conclude(main)
