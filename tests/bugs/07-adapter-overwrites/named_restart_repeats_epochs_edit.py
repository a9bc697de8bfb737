"""A script halves a parameter at the top of each epoch of epochs(), and is killed in the second.
The docs say that a restarted script's edit in an epoch is skipped. If its worker has a name, as
cursors need, the edit is silently made again. The control's worker has no name.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude, in_folder, need


def trainer(job, dies_in):
    model = nn.Linear(4, 1)
    model.scale = nn.Parameter(torch.ones(4), requires_grad=False)
    worker = paceline.connect(job, name=None if CONTROL else "trainer-0")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker, rank=0)
    for epoch in optimizer.epochs("day 1", 3):
        with optimizer.editing(), torch.no_grad():
            model.scale.mul_(0.5)
        for batch in optimizer.steps(paceline.Pass(f"epoch {epoch}", 64, batch=8)):
            optimizer.zero_grad()
            model(torch.ones(len(batch), 4)).square().mean().backward()
            optimizer.step()
            if epoch == dies_in:
                os.kill(os.getpid(), signal.SIGKILL)
    worker.close()


def main(home):
    with paceline.local_cluster(1, replicas=1) as job:
        first = start(trainer, job, 1)
        first.join(60)
        need(first.exitcode == -signal.SIGKILL, "the first launch was not killed")
        finish(start(trainer, job, None))
        scale = paceline.observe(job).read({"scale": None})["scale"][0]
    print(f"expected: three halvings, 0.125\nseen: {scale}")
    return scale != 0.125


if __name__ == "__main__":
    conclude(in_folder, main)
