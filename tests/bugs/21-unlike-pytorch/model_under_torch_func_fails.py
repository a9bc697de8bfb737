"""A connected model that is called under torch.func's grad, jacrev or jvp fails with "Cannot access
data pointer" if the adapter has to read inside the transform: a plain dense model right after
step(), or a model with a table, as in PyTorch's recipe for per-sample gradients.
"""
# Variants: --per-sample

import contextlib
import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    has_table = "--per-sample" in sys.argv
    model = nn.Sequential(nn.Embedding(3, 2) if has_table else nn.Linear(3, 2), nn.Linear(2, 1))
    inputs = torch.arange(3) if has_table else torch.eye(3)
    optimizer, steps, _ = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.2))
    for _ in steps(range(2)):
        optimizer.zero_grad()
        model(inputs).sum().backward()
        optimizer.step()
        used = copy.deepcopy(model) if CONTROL else model
        if not has_table:
            result = torch.func.jacrev(used)(inputs)
    if has_table:
        weights = {name: it.detach() for name, it in used.named_parameters()}
        gradient = torch.func.grad(lambda *it: torch.func.functional_call(used, *it).sum())
        result = torch.func.vmap(gradient, (None, 0))(weights, inputs[:, None])["0.weight"]
    return result.detach().flatten()


def main(job, *_):
    def connected(model, make):
        optimizer = pt.Optimizer(make(pt.convert(model)), model, paceline.connect(job))
        return optimizer, optimizer.steps, optimizer.editing

    expected = script(lambda model, make: (make(model), iter, contextlib.nullcontext))
    try:
        seen = script(connected)
    except paceline.InvalidArgument as error:
        print(f"refused: {error}")
        return True
    except RuntimeError as error:
        print(f"Paceline: {error}")
        return True
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen.shape != expected.shape or not torch.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(on_cluster, main)
