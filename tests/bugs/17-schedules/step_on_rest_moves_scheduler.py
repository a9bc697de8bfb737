"""A lone script steps the optimizer and its scheduler every 2nd batch of a pass, and after the loop
steps only the optimizer on the rest. With no fault, its schedule gains a step in every epoch.
With --control it steps the scheduler there too.
"""

import numpy as np
import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

BATCHES = 5


def script(job):
    model, rates = nn.Linear(1, 1, bias=False), []
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)

    def step():
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.step()
        optimizer.zero_grad()

    for epoch in range(3):
        data = paceline.Pass(f"epoch {epoch}", BATCHES, 1)
        for i, _ in enumerate(optimizer.steps(data) if job else range(BATCHES)):
            model(torch.ones(1)).sum().backward()
            if (i + 1) % 2 == 0:
                step()
                schedule.step()
        step()
        if CONTROL:
            schedule.step()
    return [*rates, model.weight.item()]


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"PyTorch's rates and weight: {np.round(expected, 3)}\nthe job's: {np.round(seen, 3)}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(on_cluster, main)
