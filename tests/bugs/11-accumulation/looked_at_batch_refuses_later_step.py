"""A script looks at one batch, with `it = iter(optimizer.steps(data)); next(it)`, and keeps the
iterator. It then sums the gradient over a whole loop, and steps after it. That step() is refused,
though the batch that was looked at has no gradient. With --control it does not look.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster


def main(job, scratch, control):
    model, batches = nn.Linear(1, 1, bias=False), list(torch.ones(4, 1))
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
        if not control:
            looked_at = iter(optimizer.steps(batches))
            print(next(looked_at).shape)
        optimizer.zero_grad()
        for batch in optimizer.steps(batches):
            model(batch).sum().backward()
        try:
            optimizer.step()
        except paceline.InvalidArgument as error:
            print(f"refused: {error}")
            return True
        print(f"expected -4, seen {model.weight.item()}")
        return model.weight.item() != -4


if __name__ == "__main__":
    conclude(on_cluster, main)
