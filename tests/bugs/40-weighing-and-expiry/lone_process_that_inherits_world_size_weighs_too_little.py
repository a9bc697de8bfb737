"""A process inherits WORLD_SIZE=8, and trains alone on its own batches outside lockstep. Its steps
must weigh as they do without that variable, which the control leaves out, or be refused with
the advice to give workers=1.

Promise: docs/modes.md: only a rank that ends alone has its steps weighed down
Kind: wrong answer
"""

import os

import paceline

import verdict

STEPS = 20


def train(job, **options):
    with paceline.connect(job, **options) as worker:
        weight = worker.dense("weight", 1, optimizer=paceline.SGD(1), reduce="mean")
        for step, _ in worker.steps(range(STEPS)):
            step.read({weight: None})
            step.push({weight: [-1]}, examples=1).wait()


def main():
    if not verdict.CONTROL:
        os.environ["WORLD_SIZE"] = "8"
    with paceline.local_cluster(1, replicas=1, mode="async", start_timeout=2) as job:
        try:
            train(job)
        except paceline.InvalidArgument as error:
            print(error)
            verdict.need("$WORLD_SIZE" in str(error) and "workers=1" in str(error), "advice")
            train(job, workers=1)
        print(trained := paceline.observe(job).read({"weight": None})["weight"].item())
    return abs(trained - STEPS) > 0.01


verdict.conclude(main)
