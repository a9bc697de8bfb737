"""A worker with its own batches and no rank starts after another has finished the epochs, and ends
well with none of its data trained. Nothing has said that there are two workers.

With --control both have workers=2.
Kind: lost data
Needs: plain use
Cause: it looks exactly like the restart of the first worker, which must train nothing.
"""

# Open: the job would have to be told of the second worker.
import torch

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def train(job, me):
    model = torch.nn.Linear(2, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, workers=2 if CONTROL else None)
        for _ in optimizer.epochs("run", 2):
            for _ in optimizer.steps(range(3)):
                model.weight[0, me].backward()
                optimizer.step()


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        first = forks.start(train, job, 0)
        first.join(15)
        forks.finish(first, forks.start(train, job, 1))
        weights = paceline.observe(job).read({"weight": None})["weight"]
    print("each worker's weight:", weights)
    return not weights.all()


if __name__ == "__main__":
    conclude(main)
