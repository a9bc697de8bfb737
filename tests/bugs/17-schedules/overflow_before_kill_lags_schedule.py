"""A step that a GradScaler skips uses up its batch, but does not record the scheduler's move. A
script that is killed before its next step begins restarts with its schedule a step behind.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import conclude, on_cluster


def script(job, killed_at=None):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    scaler = torch.amp.GradScaler("cpu")
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job, name="w"), scaler=scaler)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    for (item,) in (
        optimizer.steps(paceline.Pass("all", 8, 1, fingerprint="data"), scheduler=schedule)
        if job
        else zip(range(8))
    ):
        optimizer.zero_grad()
        scaler.scale(model.weight.sum() * (1e38 if item == 4 else 1)).backward()
        scaler.step(optimizer)
        scaler.update()
        schedule.step()
        if item == killed_at:
            optimizer.ticket.wait()
            os.kill(os.getpid(), signal.SIGKILL)
    return model.weight.item(), schedule.last_epoch


def main(job, _, control):
    forks.start(script, job, 5 if control else 4).join(100)
    expected, seen = script(None), script(job)
    print(f"weight and position in PyTorch: {expected}, in Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
