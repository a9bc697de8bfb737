"""A script edits its weights before its loop, and is killed in the loop. Started again, it makes
the edit a second time, on the trained weights. With --early it is killed before the loop. With
--control it is not killed.
"""

# Open: expected to fail.
# Variants: --early

import contextlib
import os
import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import conclude, on_cluster

ITEMS = 4


def train(job, dies_at):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        with optimizer.editing(), torch.no_grad():
            model.weight += 100
        if dies_at is not None and "--early" in sys.argv:
            os.kill(os.getpid(), signal.SIGKILL)
        for (item,) in optimizer.steps(paceline.Pass("day", ITEMS, 1)):
            optimizer.zero_grad()
            (-model(torch.ones(1))).sum().backward()
            optimizer.step()
            if item == dies_at:
                with contextlib.suppress(paceline.StepDropped):
                    optimizer.ticket.wait()
                os.kill(os.getpid(), signal.SIGKILL)


def main(job, _, control):
    if not control:
        first = start(train, job, 1)
        first.join()
        assert first.exitcode == -signal.SIGKILL
    finish(start(train, job, None))
    (weight,) = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected one edit of 100 and {ITEMS} steps of 1; the weight is {weight}")
    return weight != 100 + ITEMS


if __name__ == "__main__":
    conclude(on_cluster, main)
