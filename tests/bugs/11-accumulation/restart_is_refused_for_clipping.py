"""A lone worker that clips by hand is killed, and restarted at once under another name. The killed
one still counts as live, so the restart is refused as one of several that clip. With --control it
has the same name.
"""

import os
import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import BROKEN, CONTROL, conclude

ITEMS = 8


def trainer(job, name, is_killed):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    try:
        with paceline.connect(job, name=name) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for index, items in enumerate(optimizer.steps(paceline.Pass("day", ITEMS, 1))):
                optimizer.zero_grad()
                model(torch.eye(ITEMS)[items]).sum().backward()
                if is_killed and index == 2:
                    os.kill(os.getpid(), signal.SIGKILL)
                nn.utils.clip_grad_value_(model.parameters(), 0.5)
                optimizer.step()
    except paceline.InvalidArgument as error:
        print(f"expected the restart to go on; seen: {error}")
        sys.exit(BROKEN)


def main():
    with paceline.local_cluster(1, replicas=1, idle_timeout=5) as job:
        forks.start(trainer, job, "first", True).join(100)
        restart = forks.start(trainer, job, "first" if CONTROL else "second", False)
        restart.join(100)
        if restart.exitcode == BROKEN:
            return True
        forks.finish(restart)
        seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected -0.5 for each item; seen {seen}")
    return seen != [-0.5] * ITEMS


if __name__ == "__main__":
    conclude(main)
