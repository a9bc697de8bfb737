"""A table that is read whole under torch.inference_mode(), as in scoring all items or in
state_dict(), stays an inference tensor. Loading the best weights, an edit, or the backward pass
of a tied layer then fails with an error of PyTorch's.
"""
# Variants: --in-loop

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
    model = nn.Embedding(3, 2)
    optimizer, steps, _ = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.2))

    def loss():
        return nn.functional.cross_entropy(model(torch.arange(3)) @ model.weight.T, torch.arange(3))

    evaluate = (torch.no_grad if CONTROL else torch.inference_mode)()(loss)
    for epoch in range(2):
        for _ in steps(range(2)):
            if "--in-loop" in sys.argv:
                evaluate()
            optimizer.zero_grad()
            loss().backward()
            optimizer.step()
        evaluate()
        if epoch == 0:
            best = copy.deepcopy(model.state_dict())
    model.load_state_dict(best)
    return model.weight.detach().flatten()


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
