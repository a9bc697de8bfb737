"""A script calls `scheduler.step(epoch + i / n)` with an `n` that is not its pass's length. The
second step after a restart has a slightly wrong rate. With --control `n` is that length.
"""

# Open: expected to fail.

import numpy as np
import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

STEPS = 8


def script(worker, stop_at=None):
    model, rates = nn.Linear(1, 1), []
    optimizer, batches = torch.optim.SGD(model.parameters(), lr=1.0), zip(range(STEPS))
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
        batches = optimizer.steps(paceline.Pass("epoch 0", STEPS, batch=1))
    schedule = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(optimizer, T_0=2)
    for i, _ in enumerate(batches):
        if i == stop_at:
            break
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        optimizer.step()
        schedule.step(i / (STEPS if CONTROL else STEPS + 1))
    return rates


def main(job, *_):
    expected, seen = script(None), []
    for stop_at in 4, None:
        with paceline.connect(job) as worker:
            seen += script(worker, stop_at)
    print(f"PyTorch's rates: {np.round(expected, 4)}\nthe job's rates: {np.round(seen, 4)}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(on_cluster, main)
