"""A script calls `scheduler.step(epoch + i / n)`, as PyTorch documents for
CosineAnnealingWarmRestarts. After a restart, its rates go back to those of the epoch's beginning.
"""
# Variants: --between --ranks

import os
import signal
import sys

import numpy as np
import torch
from torch import nn
from torch.optim import lr_scheduler

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude

EPOCHS, STEPS = 3, 8
RANKS = 2 if "--ranks" in sys.argv else 1
KILL_AT = (2, 0) if "--between" in sys.argv else (1, 4)


def new_model():
    """Each step trains one weight of its own, which then shows that step's rate."""
    model = nn.ParameterList([torch.zeros(EPOCHS * STEPS)])
    return model, torch.optim.SGD(model.parameters(), lr=1.0)


def script(model, optimizer, epochs, steps_of):
    schedule = lr_scheduler.CosineAnnealingWarmRestarts(optimizer, T_0=2)
    for epoch in epochs:
        for i, step in enumerate(steps_of(epoch)):
            optimizer.zero_grad()
            model[0][epoch * STEPS + step].backward()
            optimizer.step()
            schedule.step(epoch + i / STEPS)


def trainer(job, rank, crashes):
    def steps_of(epoch):
        data = paceline.Pass(f"epoch {epoch}", RANKS * STEPS, batch=1)
        for _ in optimizer.steps(data):
            step = optimizer.clock - first_clock.setdefault(epoch, optimizer.clock)
            if crashes and (epoch, step) == KILL_AT:
                optimizer.ticket.wait(60)
                os.kill(os.getpid(), signal.SIGKILL)
            yield step + KILL_AT[1] * (epoch == KILL_AT[0] and not (crashes or CONTROL))

    (model, sgd), worker = new_model(), paceline.connect(job, name=f"trainer {rank}")
    optimizer, first_clock = pt.Optimizer(sgd, model, worker, rank=rank), {}
    script(model, optimizer, optimizer.epochs("run", EPOCHS), steps_of)
    worker.close()


def main():
    model, sgd = new_model()
    script(model, sgd, range(EPOCHS), lambda _: range(STEPS))
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep", min_workers=RANKS, **patient
    ) as job:
        for first in [start(trainer, job, rank, True) for rank in range(0 if CONTROL else RANKS)]:
            first.join(60)
            assert first.exitcode == -signal.SIGKILL
        finish(*[start(trainer, job, rank, False) for rank in range(RANKS)])
        seen = -paceline.observe(job).read({"0": None})["0"]
    expected = -model[0].detach().numpy()
    np.set_printoptions(precision=4, suppress=True, linewidth=200)
    print(f"PyTorch's rates: {expected}\nthe job's rates: {seen}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(main)
