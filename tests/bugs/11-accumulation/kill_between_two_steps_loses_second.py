"""A loop over a pass calls step() twice for each batch. The first saves the batch's items, so if
the worker is killed before the second, that one is never made. With --control it is killed after
the second. Such a loop must lose nothing, or else be refused at its first batch. Then it steps
once a batch, as it is told to, and is killed all the same.
"""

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

ITEMS, REFUSED = 4, 3


def train(job, dies_at, turns=2):
    model = nn.Linear(ITEMS, 1, bias=False)  # Each step on an item adds 1 to its weight.
    nn.init.zeros_(model.weight)
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for (item,) in optimizer.steps(paceline.Pass("day", ITEMS, 1)):
            for turn in range(turns):
                optimizer.zero_grad()
                (-model(torch.eye(ITEMS)[int(item)])).sum().backward()
                try:
                    optimizer.step()
                except paceline.InvalidArgument as error:
                    print("refused:", error)
                    optimizer.ticket.wait()
                    sys.exit(REFUSED if (item, turn) == (0, 1) else 1)
                if (item, turn) == dies_at:
                    with contextlib.suppress(paceline.StepDropped):
                        optimizer.ticket.wait()
                    os.kill(os.getpid(), signal.SIGKILL)


def main(job, _, control):
    first = start(train, job, (1, 1 if control else 0))
    first.join()
    turns = 1 if first.exitcode == REFUSED else 2
    if turns == 1:
        first = start(train, job, (1, 0), turns)
        first.join()
    assert first.exitcode == -signal.SIGKILL
    finish(start(train, job, None, turns))
    counts = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected {turns} step(s) on each item; seen {counts}")
    return counts != [turns] * ITEMS


if __name__ == "__main__":
    conclude(on_cluster, main)
