"""A script calls backward(), finds the gradient too large and goes on without step(). If that is a
pass's last batch, the loop steps on the gradient by itself. With --control it is an earlier batch.
"""

# Variants: --infinite --model-clears --with-peer

import math
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

ITEMS = 6


def main(job, _, control):
    bad = 2 if control else ITEMS - 1
    model = nn.Linear(ITEMS, 1, bias=False)  # Each training of an item adds 1 to its weight.
    nn.init.zeros_(model.weight)
    with paceline.connect(job, "w") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum", age_aware=False)
        if "--with-peer" in sys.argv:  # The loop sees a second worker, which trains nothing.
            peer = paceline.connect(job, "peer")
            worker.tables()
        for (item,) in optimizer.steps(paceline.Pass("day", ITEMS, 1)):
            if "--with-peer" in sys.argv:
                peer.close()
            (model if "--model-clears" in sys.argv else optimizer).zero_grad()
            size = 1 if item != bad else math.inf if "--infinite" in sys.argv else 1000
            (-size * model(torch.eye(ITEMS)[int(item)])).sum().backward()
            if not model.weight.grad.norm() < 10:
                continue
            optimizer.step()
    weights = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    expected = [float(item != bad) for item in range(ITEMS)]
    print(f"expected {expected}, as in one process; seen {weights}")
    return weights != expected


def refused_or_wrong(*arguments):
    try:
        return main(*arguments)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True


if __name__ == "__main__":
    conclude(on_cluster, refused_or_wrong)
