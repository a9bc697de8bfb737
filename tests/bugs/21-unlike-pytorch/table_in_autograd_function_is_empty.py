"""A table's weight that is given to a custom autograd.Function, as fused output layers do, or to
nn.Embedding.from_pretrained, ends with an error of PyTorch's that does not say what to write.
torch.vmap over it silently gives an empty result.
"""
# Variants: --vmap --pretrained

import contextlib
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


class Scores(torch.autograd.Function):
    @staticmethod
    def forward(context, rows, weight):
        context.save_for_backward(rows, weight)
        return rows @ weight.T

    @staticmethod
    def backward(context, gradient):
        rows, weight = context.saved_tensors
        return gradient @ weight, gradient.T @ rows


def script(wrap):
    torch.manual_seed(0)
    model = nn.Embedding(3, 2)
    optimizer, steps, _ = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.2))

    def weight():
        return model.weight.clone() if CONTROL else model.weight

    scores = nn.functional.linear if sys.argv[1:] and not CONTROL else Scores.apply
    for _ in steps(range(2)):
        optimizer.zero_grad()
        scores(model(torch.arange(3)), weight()).sum().backward()
        optimizer.step()
    if "--vmap" in sys.argv:
        return torch.vmap(torch.sum)(weight()).detach()
    if "--pretrained" in sys.argv:
        return nn.Embedding.from_pretrained(weight())(torch.arange(3))
    return model.weight.detach()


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
