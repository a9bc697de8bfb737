"""Counters with an expiry forget nothing under weightless pushes, if another table has one too.

With --control the model has no expiry.

Promise: docs/python.md: a row is forgotten once more than so many clocks have passed
Cause: all tables age by one clock, which scoring must not move for the model.
"""

# Open: broken promise.
import paceline

import verdict


def main(job, _, control):
    with paceline.connect(job) as worker:
        worker.sparse("model", 1, optimizer=paceline.SGD(), expire_after=0 if control else 50)
        counts = worker.sparse("counts", 1, expire_after=5)
        for step, key in worker.steps(range(60)):
            step.push({counts: ([key], [[1]])}, weightless=True)
    return bool(paceline.observe(job).read({"counts": range(50)})["counts"].any())


verdict.conclude(verdict.on_patient_cluster, main)
