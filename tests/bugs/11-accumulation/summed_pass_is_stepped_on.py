"""A script that has made no step yet sums its gradients over a pass, only to look at them. The
worker takes the sum for the rest of an accumulation, and steps on it. With --control the script
clears the gradient after its loop.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster


def main(job, _, control):
    model = nn.Linear(4, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for items in optimizer.steps(paceline.Pass("saliency", 4, 1)):
            model(torch.eye(4)[items]).sum().backward()
        if control:
            optimizer.zero_grad()
    seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected zeros, as in one process; seen {seen}")
    return any(seen)


if __name__ == "__main__":
    conclude(on_cluster, main)
