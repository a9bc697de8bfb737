"""A script edits its weights, and is killed before its first loop. Started again, it makes the edit
a second time, since the job has no pass's name to go by. With --control it is not killed.
"""

# Open: expected to fail.

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import conclude, need, on_cluster


def train(job, dies):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        with optimizer.editing(), torch.no_grad():
            model.weight += 100
        if dies:
            os.kill(os.getpid(), signal.SIGKILL)
        for _ in optimizer.steps(range(4)):
            optimizer.zero_grad()
            (-model(torch.ones(1))).sum().backward()
            optimizer.step()


def main(job, _, control):
    if not control:
        first = start(train, job, True)
        first.join(60)
        need(first.exitcode == -signal.SIGKILL, "the first launch was not killed")
    finish(start(train, job, False))
    (weight,) = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected: one edit of 100 and 4 steps of 1\nseen: {weight}")
    return weight != 104


if __name__ == "__main__":
    conclude(on_cluster, main)
