"""A script accumulates over a whole pass, then halves the gradient and calls step(). The loop has
already stepped on the gradient as it was, with no error, since it has seen no step() yet and so
does not know of the edit. With --control the script halves the loss instead.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

ITEMS = 3


def main(job, _, control):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, "w") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum")
        for (item,) in optimizer.steps(paceline.Pass("day", ITEMS, 1)):
            loss = -model(torch.eye(ITEMS)[int(item)]).sum()
            (loss / 2 if control else loss).backward()
        if not control:
            model.weight.grad /= 2
        optimizer.step()
    weights = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected 0.5 in each weight, as in one process; seen {weights}")
    return weights != [0.5] * ITEMS


if __name__ == "__main__":
    conclude(on_cluster, main)
