"""A bfloat16 model decays a weight by 0.95 after each epoch's loop. The script is killed after that
edit, and restarted. The decay is taken for a projection, and is made twice. With --noise the model
is float32, and the edit adds a little noise. With --control there is no kill.
"""
# Variants: --noise

import os
import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import conclude, on_cluster

NOISE = "--noise" in sys.argv
DTYPE = torch.float32 if NOISE else torch.bfloat16


def make():
    torch.manual_seed(0)
    model = nn.Linear(1, 1)
    model.other = nn.Parameter(torch.randn(64, 64), requires_grad=False)
    return model.to(DTYPE)


@torch.no_grad()
def edit(model):
    if NOISE:
        model.other.add_(1e-4 * torch.randn(64, 64, generator=torch.Generator().manual_seed(5)))
    else:
        model.other.mul_(0.95)


def trainer(job, is_killed):
    model = make()
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker)
        for _ in optimizer.epochs("run", 1):
            for batch in optimizer.steps(list(torch.ones(3, 1, dtype=DTYPE))):
                optimizer.zero_grad()
                model(batch).sum().backward()
                optimizer.step()
            with optimizer.editing():
                edit(model)
            if is_killed:
                os.kill(os.getpid(), signal.SIGKILL)


def main(job, scratch, control):
    if not control:
        forks.start(trainer, job, True).join(100)
    forks.finish(forks.start(trainer, job, False))
    edit(once := make())
    seen = paceline.observe(job).read({"other": None})["other"].ravel()
    error = abs(seen - once.other.float().numpy().ravel()).max()
    print(f"expected: the weights after one edit\nseen: they differ by up to {error}")
    return error > 1e-6


if __name__ == "__main__":
    conclude(on_cluster, main)
