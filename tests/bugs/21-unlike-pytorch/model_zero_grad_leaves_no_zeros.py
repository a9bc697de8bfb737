"""After model.zero_grad(set_to_none=False), or `p.grad.zero_()`, PyTorch goes on with momentum and
weight decay for a layer that the batch does not use. Here the loop has already set .grad to
None, so that layer silently stands still.
"""

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    model = nn.ModuleList([nn.Linear(2, 1), nn.Linear(2, 1)])  # A head for each task.
    optimizer, steps, _ = wrap(model, lambda it: torch.optim.Adam(it.parameters(), lr=0.1))
    for batch in steps(range(8)):
        (optimizer if CONTROL else model).zero_grad(set_to_none=False)
        model[batch % 2](torch.ones(2)).sum().backward()
        optimizer.step()
    return nn.utils.parameters_to_vector(model.parameters()).detach()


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
