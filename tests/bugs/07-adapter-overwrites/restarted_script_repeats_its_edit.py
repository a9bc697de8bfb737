"""A script edits its weights before its loop, and is killed in the loop. Started again, it makes
the edit a second time, on the trained weights. With --early it is killed before the loop. With
--control it is not killed. If the restart is refused, it is started again as the error says.
"""

# Variants: --early

import contextlib
import os
import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import start
from verdict import conclude, on_cluster

ITEMS, REFUSED = 4, 3


def train(job, dies_at, edits=True):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        try:
            if edits:
                with optimizer.editing(), torch.no_grad():
                    model.weight += 100
        except paceline.InvalidArgument as error:
            if "leave the block out" not in str(error):
                raise
            sys.exit(REFUSED)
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


def launch(*arguments):
    process = start(train, *arguments)
    process.join(100)
    return process.exitcode


def main(job, _, control):
    if not control:
        assert launch(job, 1) == -signal.SIGKILL
    if (code := launch(job, None)) == REFUSED and not control:
        code = launch(job, None, False)
    assert code == 0
    (weight,) = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected one edit of 100 and {ITEMS} steps of 1; the weight is {weight}")
    return weight != 100 + ITEMS


if __name__ == "__main__":
    conclude(on_cluster, main)
