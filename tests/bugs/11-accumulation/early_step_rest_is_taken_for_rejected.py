"""Two workers share a pass. Each batch begins with step() and zero_grad(), and a step() follows
the loop. The workers are killed just before that one, and restarted. The pass has recorded their
last batches without the gradient, which is lost. With --control step() follows backward().
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

ITEMS = 12


def launch(job, name, dies):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, name) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum")
        for items in optimizer.steps(paceline.Pass("p", ITEMS, 1)):
            if not CONTROL:
                optimizer.step()
            optimizer.zero_grad()
            model(torch.eye(ITEMS)[items]).sum().backward()
            if CONTROL:
                optimizer.step()
        if dies:
            os.kill(os.getpid(), signal.SIGKILL)
        optimizer.step()


def main():
    with paceline.local_cluster(1, replicas=1, mode=0, min_workers=2) as job:
        for process in [forks.start(launch, job, name, True) for name in "ab"]:
            process.join(60)
        forks.finish(*(forks.start(launch, job, name, False) for name in "ab"))
        seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected -1 for each item, seen {seen}")
    return seen != [-1] * ITEMS


if __name__ == "__main__":
    conclude(main)
