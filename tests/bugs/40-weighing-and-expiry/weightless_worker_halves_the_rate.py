"""A worker whose pushes are all weightless nearly halves a trainer's learning rate, for as long as
it runs.

In the default mode, one trainer pushes a gradient of -1 to a table with reduce="mean" and
SGD(lr=1). A logger adds to a counter once a second, with weightless=True. Between its steps it is
parked, and then counts as a whole trainer. So each step moves the weight by about 0.6, not 1. Every
rejoin renews that, so it outlasts start_timeout (5 s here). With --control the logger pushes as
often as the trainer, and is never parked. With --once-weighed it does that too, but its very first
push has a weight, which then counts for ever.

Kind: wrong answer
Needs: plain use
Promise: docs/python.md: a push "that only adds to counters can say `weightless=True`, and then has
  no part in the fleet's mean".
Cause: src/core/protocol/ledger/weighing.cc. WeighRound adds `step.fleet() - live` absent workers,
  which WeightOfClock counts as the mean of the others, and FleetGauge counts every parked worker,
  whatever its last steps weighed. For --once-weighed: Ledger::ApplySteps keeps `last_examples`
  after a weightless step, and marks the worker active.
"""

# Variants: --once-weighed
import sys
import threading
import time

import paceline

from verdict import CONTROL, conclude

STEPS = 400
ONCE_WEIGHED = "--once-weighed" in sys.argv and not CONTROL
KEEPS_PACE = CONTROL or ONCE_WEIGHED


def log(job, done):
    with paceline.connect(job, "logger") as worker:
        counter = worker.dense("counter", size=1)
        if ONCE_WEIGHED:
            worker.begin().push({counter: [1]})
        while not done.wait(0.02 if KEEPS_PACE else 1):
            for step, _ in worker.steps(range(1000 if KEEPS_PACE else 1)):
                step.push({counter: [1]}, weightless=True)


def main():
    with paceline.local_cluster(shards=1, start_timeout=5) as job:
        done, observer, weights = threading.Event(), paceline.observe(job), []
        logger = threading.Thread(target=log, args=(job, done), daemon=True)
        logger.start()
        with paceline.connect(job, "trainer") as worker:
            sgd = paceline.SGD(lr=1, age_aware=False)
            table = worker.dense("w", size=1, optimizer=sgd, reduce="mean")
            for _ in range(2):  # The first loop outlasts start_timeout.
                for step, _ in worker.steps(range(STEPS)):
                    time.sleep(0.02)
                    step.push({table: [-1]}, examples=1)
                weights.append(observer.read({"w": None})["w"][0])
        done.set()
        logger.join(30)
        moved = (weights[1] - weights[0]) / STEPS
        print(f"each step should move the weight by 1; on average it moved by {moved:.2f}")
        return moved < 0.9


if __name__ == "__main__":
    conclude(main)
