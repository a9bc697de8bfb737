"""A daily script decays a weight in editing() before its loop, trains, and ends well, by
sys.exit(0) inside `with paceline.connect()`. With --handled it ends by worker.close() in the
`except` of its own early stop. The next day's run is refused as if the first had crashed, and so is
every later one. With --control the script just returns.
"""
# Variants: --handled

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import conclude, on_cluster


class EarlyStopError(Exception):
    pass


def train(worker):
    model = nn.Linear(1, 1)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker)
    with optimizer.editing(), torch.no_grad():
        model.weight.mul_(0.9)
    for batch in optimizer.steps(list(torch.ones(3, 1))):
        optimizer.zero_grad()
        model(batch).sum().backward()
        optimizer.step()


def day(job, control, refused):
    try:
        if "--handled" in sys.argv and not control:
            worker = paceline.connect(job)
            try:
                train(worker)
                raise EarlyStopError
            except EarlyStopError:
                worker.close()
            return
        with paceline.connect(job) as worker:
            train(worker)
            if not control:
                sys.exit(0)
    except paceline.InvalidArgument as error:
        print(f"refused: {error}")
        refused.set()


def main(job, scratch, control):
    refused = forks.mp.Event()
    for _ in range(3):
        forks.finish(forks.start(day, job, control, refused))
    return refused.is_set()


if __name__ == "__main__":
    conclude(on_cluster, main)
