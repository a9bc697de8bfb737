"""A table's weight.half(), .double(), .to(..., copy=True) and torch.empty_like(weight) are new
tensors in PyTorch. Here each is the table itself: a snapshot silently follows the training, and
what is written to it in editing() overwrites the job's trained table.
"""
# Variants: --empty --noise

import contextlib
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(3, 1), nn.Linear(1, 1))
    optimizer, steps, editing = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.2))

    def train():
        for _ in steps(range(2)):
            optimizer.zero_grad()
            model(torch.arange(3)).sum().backward()
            optimizer.step()

    train()
    weights = [it.detach() if CONTROL else it for it in model.parameters()]
    if "--noise" in sys.argv:
        with editing(), torch.no_grad():
            for it in weights:
                it.add_(torch.empty_like(it).normal_(std=0.001))
        return model.state_dict()["0.weight"].flatten()
    with torch.no_grad():
        if "--empty" in sys.argv:
            best = [torch.empty_like(it) for it in weights]
            for backup, it in zip(best, weights, strict=True):
                backup.copy_(it)
        else:
            best = [it.to("cpu", copy=True) for it in weights]
    train()
    return best[0].detach().flatten()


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
