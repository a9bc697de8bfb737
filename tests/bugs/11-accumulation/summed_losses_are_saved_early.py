"""A script sums the losses of three batches before one backward(). The first two are saved before
they have a gradient, so a worker that is stopped in between never trains them. A script that is
refused does as it is told, and calls backward() for each batch.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

ITEMS = 6


def train(job, stop_at, sums=not CONTROL):
    model = pt.convert(nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(ITEMS, 1), False)))
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1.0), model, worker, reduction="sum"
        )
        losses = []
        for index, items in enumerate(optimizer.steps(paceline.Pass("day", ITEMS, 1))):
            if index == stop_at:
                return
            losses.append(model(torch.as_tensor(items)).sum())
            if not sums or index % 3 == 2:
                sum(losses).backward()
                losses.clear()
            if index % 3 == 2:
                optimizer.step()
                optimizer.zero_grad()


def main(job, *_):
    train(job, stop_at=2)
    try:
        train(job, stop_at=None)
    except paceline.InvalidArgument as error:
        if CONTROL:
            raise
        print("refused:", error)
        train(job, stop_at=None, sums=False)
    rows = paceline.observe(job).read({"0.weight": range(ITEMS)})["0.weight"].ravel()
    print(f"each item moves its row: {rows.tolist()}")
    return rows.tolist() != [-1] * ITEMS


if __name__ == "__main__":
    conclude(on_cluster, main)
