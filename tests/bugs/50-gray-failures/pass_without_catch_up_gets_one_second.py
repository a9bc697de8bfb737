"""Three workers share a pass with catch_up=False, at 0.05 s a step. One step takes 4 s, which is
within `stuck_timeout`, so it must be saved. With --control each has its own batches.

Promise: docs/promises.md (When the fleet goes on without a worker)
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude, need


def train(job, name, long_steps):
    with paceline.connect(job, name) as worker:
        table = worker.sparse("t", 1)
        batches = range(60) if CONTROL else paceline.Pass("p", 180, 1, fingerprint="p")
        for count, (step, _) in enumerate(worker.steps(batches, catch_up=False)):
            is_long = name == "w0" and count == 20
            time.sleep(4 if is_long else 0.05)
            ticket = step.push({table: ([0], [[1]])}, examples=1)
            if is_long:
                long_steps.append(ticket)


def main():
    long_steps = []
    with paceline.local_cluster(1, min_workers=3) as job:
        threads = [
            threading.Thread(target=train, args=(job, f"w{rank}", long_steps)) for rank in range(3)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    need(long_steps, "w0 takes its long step")
    print("the step of 4 s was", long_steps[0].state)
    return long_steps[0].state != "saved"


conclude(main)
