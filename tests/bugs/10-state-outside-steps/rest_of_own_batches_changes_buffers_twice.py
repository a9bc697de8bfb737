"""A lone worker steps on every second of five batches, and is declared dead during the last.
That batch comes again, and counts twice in a buffer and in the running statistics.

With --pass it is declared dead between a step's two batches of a pass, and what it had set in a
buffer before them is lost.
"""

# Variants: --pass

import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

IN_PASS = "--pass" in sys.argv


def script(job):
    model, batches = nn.BatchNorm1d(1, momentum=0.5), list(zip(range(5)))
    model.register_buffer("seen", torch.zeros(()))
    optimizer = torch.optim.SGD([model.bias], lr=1)
    if job:
        worker = paceline.connect(job, name="w")
        optimizer = pt.Optimizer(optimizer, model, worker, reduction="sum")
        batches = optimizer.steps(paceline.Pass("all", 5, 1) if IN_PASS else batches)
    has_fault = job and not CONTROL
    model.seen += 100 * IN_PASS
    for (item,) in batches:
        model.seen += 1
        model(torch.tensor([[0.0], [2.0 * int(item)]])).sum().backward()
        if has_fault and item == (0 if IN_PASS else 4):
            has_fault = False
            if optimizer.ticket:
                optimizer.ticket.wait()
            subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
        if item % 2:
            optimizer.step()
            optimizer.zero_grad()
    optimizer.step()
    return {name: round(it.item(), 4) for name, it in model.state_dict().items()}


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
