"""A lone worker sets a buffer before its loop, as the inputs' statistics or an epoch's temperature.
The loop's first step is dropped. The buffer silently goes back to its old value, in the model and
in the job, and the rest of the run trains with that.
"""

import contextlib
import subprocess

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(job):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    model.register_buffer("temperature", torch.ones(()))
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job, name="w"), run="day")
    for epoch in range(2):
        with optimizer.editing(f"epoch {epoch}") if job else contextlib.nullcontext():
            model.temperature.fill_(10**epoch)
        has_fault = job and epoch == 1 and not CONTROL
        for _ in optimizer.steps(range(5)) if job else range(5):
            optimizer.zero_grad()
            (-model.weight.sum() * model.temperature).backward()
            if has_fault:
                has_fault = False
                subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
            optimizer.step()
    return model.temperature.item(), model.weight.item()


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"The buffer and the weight in PyTorch: {expected}, in Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
