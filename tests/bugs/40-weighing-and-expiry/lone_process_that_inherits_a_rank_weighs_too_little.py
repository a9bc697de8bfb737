"""A process inherits RANK=0 and WORLD_SIZE=8, and trains alone on its own batches outside lockstep.
Its steps must weigh as they do without those, which the control leaves out.

Promise: docs/modes.md: only a rank that ends alone has its steps weighed down
Kind: wrong answer
"""
# Open: it has the variables of the first of eight ranks, or the last, and makes the same calls.

import os

import paceline

import verdict

STEPS = 20


def main(job, scratch, control):
    paceline.set_mode("async", job)
    if not control:
        os.environ.update(RANK="0", WORLD_SIZE="8")
    with paceline.connect(job) as worker:
        weight = worker.dense("weight", 1, optimizer=paceline.SGD(1), reduce="mean")
        for step, _ in worker.steps(range(STEPS)):
            step.read({weight: None})
            step.push({weight: [-1]}, examples=1).wait()
    print(trained := paceline.observe(job).read({"weight": None})["weight"].item())
    return abs(trained - STEPS) > 0.01


verdict.conclude(verdict.on_patient_cluster, main)
