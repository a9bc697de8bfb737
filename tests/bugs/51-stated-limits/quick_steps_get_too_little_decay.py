"""A lone worker pushes to one row in each of 200 steps. While steps are quicker than commits, the
row gets one clock of weight decay for a round of several. The control waits for each commit.

Promise: docs/tables.md (Optimizers): the length of rounds needs no retuning
"""

import paceline

import verdict

STEPS = 200


def main(job, _, control):
    with paceline.connect(job) as worker:
        optimizer = paceline.SGD(lr=0.01, weight_decay=1)
        table = worker.sparse("t", dim=1, optimizer=optimizer, init=paceline.Constant(1))
        for step, _ in worker.steps(range(STEPS)):
            ticket = step.push({table: ([0], [0.0])}, examples=1)
            if control:
                ticket.wait(120)
    row, expected = paceline.observe(job).read({"t": [0]})["t"].item(), 0.99**STEPS
    print(f"the row is {row:.4f}, and SGD gives {expected:.4f}")
    return abs(row - expected) > 0.01


verdict.conclude(verdict.on_patient_cluster, main)
