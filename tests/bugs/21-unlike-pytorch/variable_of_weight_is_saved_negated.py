"""Variable(weight) after step() keeps the tripwire's negation bit. torch.save records that bit, so
the file silently has every weight with the wrong sign. For a table it has an empty tensor.
"""

import contextlib
import io

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    model = nn.Linear(3, 1)
    optimizer, steps, _ = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.2))
    for _ in steps(range(1)):
        optimizer.zero_grad()
        model(torch.ones(3)).sum().backward()
        optimizer.step()
        weight = model.weight.detach() if CONTROL else torch.autograd.Variable(model.weight)
    torch.save(weight, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()))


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
