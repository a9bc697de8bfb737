"""A script whose passes have one step each, as in full-batch training, is killed between a step
and its loop's end. Its restart's schedule is a step behind for good.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster


def kill_if(is_due, optimizer):
    if is_due:
        optimizer.ticket.wait()
        os.kill(os.getpid(), signal.SIGKILL)


def script(job, killed_at=None):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job, name="w"))
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    for epoch in optimizer.epochs("run", 4) if job else range(4):
        for _ in (
            optimizer.steps(
                paceline.Pass(f"epoch {epoch}", 1, 1, fingerprint="data"), scheduler=schedule
            )
            if job
            else range(1)
        ):
            optimizer.zero_grad()
            model.weight.sum().backward()
            optimizer.step()
            schedule.step()
            kill_if(epoch == killed_at and not CONTROL, optimizer)
        kill_if(epoch == killed_at, optimizer)
    return model.weight.item(), schedule.last_epoch


def main(job, *_):
    forks.start(script, job, 2).join(100)
    expected, seen = script(None), script(job)
    print(f"weight and position in PyTorch: {expected}, in Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
