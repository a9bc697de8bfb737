"""A script sets the job up and ends without a step. Another program then assigns pretrained
weights. The script's second launch silently replaces them with its random ones.
With --control the worker has no rank.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster


def launch(job, batches):
    torch.manual_seed(0)
    model = pt.convert(nn.Sequential(nn.Embedding(4, 1), nn.Linear(1, 1, bias=False)))
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=0.001)
        optimizer = pt.Optimizer(sgd, model, worker, rank=None if CONTROL else 0)
        for _ in optimizer.steps(range(batches)):
            optimizer.zero_grad()
            model(torch.tensor([0])).sum().backward()
            optimizer.step()


def main(job, *_):
    forks.finish(forks.start(launch, job, 0))
    with paceline.connect(job) as worker:
        worker.assign({"0.weight": ([1, 2, 3], [[7.0], [7.0], [7.0]]), "1.weight": [7.0]})
    forks.finish(forks.start(launch, job, 1))
    read = paceline.observe(job).read({"0.weight": [1, 2, 3], "1.weight": None})
    seen = [*read["0.weight"].ravel().tolist(), *read["1.weight"].ravel().tolist()]
    print(f"expected about 7 everywhere, seen {seen}")
    return any(abs(each - 7) > 0.1 for each in seen)


if __name__ == "__main__":
    conclude(on_cluster, main)
