"""A count of the finite values in a table's gradient leaves out the rows that were not looked up,
as its numel() does.
"""

# Open: expected to fail.

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(1 if CONTROL else 100, 2), nn.Linear(2, 1))
    optimizer, steps, _ = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.2))
    for _ in steps(range(1)):
        optimizer.zero_grad()
        model(torch.arange(1)).sum().backward()
        logged = [model[0].weight.grad.isfinite().sum()]
        optimizer.step()
    return torch.stack(logged)


def main(job, *_):
    def connected(model, make):
        optimizer = pt.Optimizer(make(pt.convert(model)), model, paceline.connect(job))
        return optimizer, optimizer.steps, optimizer.editing

    expected = script(lambda model, make: (make(model), iter, contextlib.nullcontext))
    try:
        seen = script(connected)
    except paceline.InvalidArgument as error:
        print(f"refused: {error}")
        return False
    except RuntimeError as error:
        print(f"Paceline: {error}")
        return True
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen.shape != expected.shape or not torch.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(on_cluster, main)
