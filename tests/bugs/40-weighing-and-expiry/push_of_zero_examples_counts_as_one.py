"""A push that says examples=0 is weighed as one example, if it holds a dense table of zeros.

Promise: reduce="mean" divides by "a whole clock's examples", Mean() by "the examples of the steps
that pushed to the table" (tables.md), and lockstep equals one process on the joined batch. Only a
push *without* examples= is said to weigh as one (python.md).
Kind: wrong answer, in plain use: a rank whose batch is all masked or filtered out pushes its sums,
which are zeros, with examples=len(batch). The fleet's gradient and its statistics both shrink.

Cause: Step.push sends 0 both for None and for 0, and WeightOf (ledger/weighing.cc) gives 1 to any
step with 0 examples that touches a shard.

--control has that rank push nothing.
"""

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        ranks = [paceline.connect(job, f"rank{i}") for i in range(2)]
        for rank in ranks:
            rank.dense("w", 1, optimizer=paceline.SGD(lr=1), reduce="mean")
            rank.dense("mean", 1, optimizer=paceline.Mean())
        batches = [np.full(4, 10.0), np.empty(0)]
        tickets = []
        for step, batch in zip([rank.begin(60) for rank in ranks], batches, strict=True):
            sums = {"w": [batch.sum()], "mean": [batch.sum()]}
            tickets.append(
                step.push({} if CONTROL and not len(batch) else sums, examples=len(batch))
            )
        for ticket in tickets:
            ticket.wait(60)
        for rank in ranks:
            rank.close()
        read = paceline.observe(job).read({"w": None, "mean": None})
        print(f"one process: w -10, mean 10. The job: w {read['w'][0]}, mean {read['mean'][0]}")
        return read["w"][0] != -10 or read["mean"][0] != 10


conclude(main)
