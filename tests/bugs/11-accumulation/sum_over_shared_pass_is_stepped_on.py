"""Two workers that have made no step yet sum their gradients over a pass, only to look at them.
Each takes its sum for the rest of an accumulation, and steps on it. With --control they loop over
batches of their own.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import conclude, on_cluster

ITEMS = 8


def measure(job, rank, control, together):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank, workers=2)
        together.wait(90)
        batches = range(rank, ITEMS, 2) if control else paceline.Pass("saliency", ITEMS, 1)
        for items in optimizer.steps(batches):
            model(torch.eye(ITEMS)[items]).sum().backward()
            optimizer.skip()


def main(job, _, control):
    together = mp.Barrier(2)
    finish(*[start(measure, job, rank, control, together) for rank in range(2)])
    seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected zeros, as under DDP; seen {seen}")
    return any(seen)


if __name__ == "__main__":
    conclude(on_cluster, main)
