"""A script only looks at the losses of eight batches, and then sums those of the rest. That is
refused, and the sum's first batch must still be unsaved. With --control it looks at seven.
"""

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

ITEMS = 12


def main(job, _, control):
    looked_at, losses = 7 if control else 8, []
    model = nn.Linear(ITEMS, 1, bias=False)
    with contextlib.suppress(paceline.InvalidArgument), paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for (item,) in optimizer.steps(paceline.Pass("day", ITEMS, 1)):
            loss = model(torch.eye(ITEMS)[int(item)]).sum()
            if item >= looked_at:
                losses.append(loss)
            if len(losses) == 3:
                optimizer.backward(sum(losses), 3)
                optimizer.step()
                return False
    saved = paceline.status(job)["passes"][0]["saved"]
    print(f"expected at most the {looked_at} skipped items to be saved; seen {saved}")
    return saved > looked_at


if __name__ == "__main__":
    conclude(on_cluster, main)
