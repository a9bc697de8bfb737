"""A worker with its own batches and no rank starts after another has finished the epochs. Nothing
has said that there are two workers, so it must be refused, and not end well with nothing trained.

With --control both have ranks and workers=2, and both train.
"""

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def train(job, me, refused):
    model = torch.nn.Linear(2, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, f"w{me}") as worker:
        sgd, fleet = torch.optim.SGD(model.parameters(), lr=1), {"rank": me, "workers": 2}
        optimizer = pt.Optimizer(sgd, model, worker, **fleet if CONTROL else {})
        try:
            for _ in optimizer.epochs("run", 2):
                for _ in optimizer.steps(Rows(range(3))):
                    optimizer.backward(model.weight[0, me], 1)
                    optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            refused[me] = "workers=" in str(error)


def main():
    refused = forks.mp.Array("b", 2)
    with paceline.local_cluster(1, replicas=1) as job:
        first = forks.start(train, job, 0, refused)
        first.join(15)
        forks.finish(first, forks.start(train, job, 1, refused))
        weights = paceline.observe(job).read({"weight": None})["weight"]
    print("each worker's weight:", weights)
    return not weights.all() if CONTROL else list(refused) != [False, True]


if __name__ == "__main__":
    conclude(main)
