"""nanoGPT's loop fetches the next batch between the forward and the backward pass. Over batches of
its own, with no fault, that is refused as a kept loss, though fetching ahead is said to be
refused there only once a batch must be repeated.
"""

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    torch.manual_seed(0)
    model = nn.Linear(1, 1)
    optimizer, steps, _ = wrap(model, lambda it: torch.optim.SGD(it.parameters(), lr=0.1))
    batches = iter(steps(torch.arange(8.0)[:, None]))
    batch = next(batches)
    for _ in range(5):
        loss = model(batch).sum()
        if not CONTROL:
            batch = next(batches)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        if CONTROL:
            batch = next(batches)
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
        return True
    except RuntimeError as error:
        print(f"Paceline: {error}")
        return True
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen.shape != expected.shape or not torch.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(on_cluster, main)
