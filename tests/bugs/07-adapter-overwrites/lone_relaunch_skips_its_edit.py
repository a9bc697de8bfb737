"""A script zeroes a parameter at the top of its day's first epoch. On day 1 it has two ranks, and
rank 1 gets there first. On day 2 it has one, which takes day 1's edit for today's and silently
skips its own. In the control rank 0 was first on day 1.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, day, is_first, edited, at_start):
    model = nn.Linear(4, 1)
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1.0), model, worker, rank=rank)
    for _ in optimizer.epochs(day, 1):
        if not is_first:
            wait(edited)
        with optimizer.editing(), torch.no_grad():
            model.bias.zero_()
        at_start.value = model.bias.item()
        edited.set()
        for batch in optimizer.steps(paceline.Pass(day, 64, batch=8)):
            optimizer.zero_grad()
            model(torch.ones(len(batch), 4)).mean().backward()
            optimizer.step()
    worker.close()


def main(home):
    shared, first = (mp.Event(), bias := mp.Value("d")), 0 if CONTROL else 1
    with paceline.local_cluster(1, replicas=1) as job:
        finish(*[start(trainer, job, it, "day 1", it == first, *shared) for it in range(2)])
        finish(start(trainer, job, 0, "day 2", True, *shared))
    print(f"expected: day 2 starts with a bias of 0\nseen: {bias.value}")
    return bias.value != 0


if __name__ == "__main__":
    conclude(in_folder, main)
