"""A script joins its flat gradients and logs the place of the largest. That place leaves out the
rows that were not looked up. With --control it logs the value.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(job):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(100, 32), nn.Linear(32, 1))
    if job:
        pt.convert(model)
    optimizer, batches = torch.optim.SGD(model.parameters(), lr=0.1), [torch.tensor([2, 5, 7])]
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
        batches = optimizer.steps(batches)
    for ids in batches:
        optimizer.zero_grad()
        (model(ids) - 3).square().mean().backward()
        joined = torch.cat([it.grad.flatten() for it in model.parameters()]).abs()
        logged = joined.max() if CONTROL else joined.argmax()
        optimizer.step()
    return float(logged)


def main(job, *_):
    expected = script(None)
    try:
        seen = script(job)
    except paceline.InvalidArgument as error:
        print(f"expected: {expected}\nseen: {error}")
        return True
    print(f"expected: {expected}\nseen: {seen}")
    return abs(seen - expected) > 1e-5 * abs(expected)


if __name__ == "__main__":
    conclude(on_cluster, main)
