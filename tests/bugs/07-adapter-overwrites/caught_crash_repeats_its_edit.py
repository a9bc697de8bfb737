"""A script edits its weights and then has two loops. It crashes between them, catches the error
and exits with 1. That counts as an end, so its restart makes the edit again, on the trained
weights. With --control the error is not caught. If the restart is refused, it is started again as
the error says.
"""

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import start
from verdict import CONTROL, conclude, need

ITEMS, REFUSED = 2, 3


def train(job, crashes, edits=True):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    worker = paceline.connect(job, "w")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    try:
        if edits:
            with optimizer.editing(), torch.no_grad():
                model.weight += 100
    except paceline.InvalidArgument as error:
        if "leave the block out" not in str(error):
            raise
        sys.exit(REFUSED)
    try:
        for name in ("first", "second"):
            for _ in optimizer.steps(paceline.Pass(name, ITEMS, 1)):
                optimizer.zero_grad()
                (-model(torch.ones(1))).sum().backward()
                optimizer.step()
            if crashes:
                raise MemoryError("the evaluation has crashed")
    except MemoryError as error:
        if CONTROL:
            raise
        print(error)
    worker.close()
    sys.exit(1 if crashes else 0)


def launch(*arguments):
    process = start(train, *arguments)
    process.join(100)
    return process.exitcode


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, **patient) as job:
        need(launch(job, True) == 1, "the first launch crashes")
        if (code := launch(job, False)) == REFUSED:
            code = launch(job, False, False)
        need(code == 0, "the restart ends")
        (weight,) = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected one edit of 100 and {2 * ITEMS} steps of 1; the weight is {weight}")
    return weight != 100 + 2 * ITEMS


if __name__ == "__main__":
    conclude(main)
