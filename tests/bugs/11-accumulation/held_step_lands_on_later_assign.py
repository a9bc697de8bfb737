"""A lone worker's pass ends in mid-accumulation. The script then overwrites the weights with
worker.assign() and closes. The step on the earlier batches is made after that, on top of the new
weights. With --control no batch is left over.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def main(job, *_):
    model = nn.Linear(5, 1, bias=False)
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for index, items in enumerate(optimizer.steps(paceline.Pass("p", 4 if CONTROL else 5, 1))):
            model(torch.eye(5)[items]).sum().backward()
            if index % 2 == 1:
                optimizer.step()
                optimizer.zero_grad()
        worker.assign({"weight": [7.0] * 5})
    seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected 7 everywhere, seen {seen}")
    return seen != [7] * 5


if __name__ == "__main__":
    conclude(on_cluster, main)
