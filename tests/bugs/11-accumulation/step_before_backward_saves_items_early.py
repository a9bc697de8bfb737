"""A loop over a pass calls step() at its top, on the gradient of the batch before. That step saves
the items of the batch in hand, whose gradient is yet to come. If the worker is then killed, they
are never trained. With --control step() follows the batch's own backward().
"""

import contextlib
import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude, on_cluster

ITEMS = 4


def train(job, dies_at):
    model = nn.Linear(ITEMS, 1, bias=False)  # Each training of an item adds 1 to its weight.
    nn.init.zeros_(model.weight)

    def step():
        optimizer.step()
        optimizer.zero_grad()

    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for (item,) in optimizer.steps(paceline.Pass("day", ITEMS, 1)):
            if not CONTROL:
                step()
            (-model(torch.eye(ITEMS)[int(item)])).sum().backward()
            if CONTROL:
                step()
            if item == dies_at:
                with contextlib.suppress(paceline.StepDropped):
                    optimizer.ticket.wait()
                os.kill(os.getpid(), signal.SIGKILL)
        if not CONTROL:
            step()


def main(job, *_):
    first = start(train, job, 1)
    first.join()
    assert first.exitcode == -signal.SIGKILL
    finish(start(train, job, None))
    counts = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected each item to be trained once; seen {counts}")
    return counts != [1] * ITEMS


if __name__ == "__main__":
    conclude(on_cluster, main)
