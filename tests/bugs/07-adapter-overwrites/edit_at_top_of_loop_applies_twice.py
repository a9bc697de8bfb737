"""Two ranks in lockstep halve a parameter at the top of every step. Rank 1 comes to each loop a
moment after rank 0, which has by then made its first edit. That is not taken for a repeat.
In the control both are in the loop before either edits.
"""

import math

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder

LOOPS, STEPS = 3, 4


def trainer(job, rank, together, edited):
    model = nn.Linear(4, 1)
    model.scale = nn.Parameter(torch.ones(4), requires_grad=False)
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker, rank=rank)
    for loop in range(LOOPS):
        together.wait(90)
        if rank == 1 and not CONTROL:
            wait(edited[loop])
        for batch in optimizer.steps([torch.ones(2, 4)] * STEPS):
            if CONTROL:
                together.wait(90)
            with optimizer.editing(), torch.no_grad():
                model.scale.mul_(0.5)
            edited[loop].set()
            optimizer.zero_grad()
            model(batch).mean().backward()
            optimizer.step()
    worker.close()


def main(home):
    together, edited = mp.Barrier(2), [mp.Event() for _ in range(LOOPS)]
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        finish(*[start(trainer, job, rank, together, edited) for rank in range(2)])
        read = paceline.observe(job).read({"scale": None})
    halvings = -math.log2(read["scale"][0])
    print(f"expected: {LOOPS * STEPS} halvings\nseen: {halvings:g}, in {read.clock} clocks")
    return halvings != LOOPS * STEPS


if __name__ == "__main__":
    conclude(in_folder, main)
