"""A lone worker counts its batches in a buffer after step(), and is killed in the next batch. The
change was to go with that batch's step, so the restart is one short. The control counts before.
"""

# Open: expected to fail.

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster


def script(job, results, is_killed):
    model = nn.Linear(1, 1)
    model.register_buffer("seen", torch.tensor(0))
    with paceline.connect(job, name="w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for (item,) in optimizer.steps(paceline.Pass("all", 3, 1)):
            if is_killed and item == 2:
                optimizer.ticket.wait()
                os.kill(os.getpid(), signal.SIGKILL)
            optimizer.zero_grad()
            model.weight.sum().backward()
            model.seen += CONTROL
            optimizer.step()
            model.seen += not CONTROL
    results.put(model.seen.item())


def main(job, *_):
    results = forks.mp.SimpleQueue()
    forks.start(script, job, results, True).join()
    forks.finish(forks.start(script, job, results, False))
    print(f"expected a count of 3; seen {(seen := results.get())}")
    return seen != 3


if __name__ == "__main__":
    conclude(on_cluster, main)
