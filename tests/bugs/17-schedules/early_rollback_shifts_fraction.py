"""A script calls `scheduler.step(epoch + i / n)`, and the job is rolled back in its third batch.
The rest of the epoch has wrong rates. With --control there is no rollback.
"""

import numpy as np
import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

STEPS = 7


def script(job, saved):
    model, rates = nn.Linear(1, 1), {}
    optimizer, batches = torch.optim.SGD(model.parameters(), lr=1.0), zip(range(STEPS))
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
        batches = optimizer.steps(paceline.Pass("epoch 0", STEPS, batch=1))
    schedule = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(optimizer, T_0=2)
    for i, items in enumerate(batches):
        if job and i == 1:
            paceline.checkpoint(saved, job)
        if job and i == 2 and not CONTROL:
            paceline.restore(saved, job, replace=True)
        rates[int(items[0])] = optimizer.param_groups[0]["lr"]
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        optimizer.step()
        schedule.step(i / STEPS)
    return list(rates.values())


def main(job, folder, _):
    expected, seen = script(None, None), script(job, folder / "saved")
    print(f"PyTorch's rates: {np.round(expected, 4)}\nthe job's rates: {np.round(seen, 4)}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(on_cluster, main)
