"""A script accumulates, and after its loop over a pass clips the rest and steps on it. The loop has
already stepped on it, unclipped. With --whole the accumulation is the whole pass. With --control
nothing is left over.
"""

# Variants: --whole

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

ITEMS = 6
EVERY = 3 if CONTROL else 100 if "--whole" in sys.argv else 4


def train(wrap, batches):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = wrap(torch.optim.SGD(model.parameters(), lr=1), model)
    for index, (item,) in enumerate(batches(optimizer)):
        (-model(torch.eye(ITEMS)[int(item)])).sum().backward()
        if (index + 1) % EVERY == 0:
            optimizer.step()
            optimizer.zero_grad()
    if ITEMS % EVERY:
        nn.utils.clip_grad_norm_(model.parameters(), 0.1)
        optimizer.step()
    return model.weight.detach().ravel()


def main(job, *_):
    expected = train(lambda sgd, _: sgd, lambda _: torch.arange(ITEMS)[:, None])
    with paceline.connect(job, "w") as worker:
        train(
            lambda sgd, model: pt.Optimizer(sgd, model, worker),
            lambda optimizer: optimizer.steps(paceline.Pass("day", ITEMS, 1)),
        )
    seen = torch.tensor(paceline.observe(job).read({"weight": None})["weight"]).ravel()
    print(f"expected {expected}, as in one process; seen {seen}")
    return not torch.allclose(seen, expected)


if __name__ == "__main__":
    conclude(on_cluster, main)
