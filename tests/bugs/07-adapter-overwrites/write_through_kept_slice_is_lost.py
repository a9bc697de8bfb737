"""A script keeps a view of a table's row, and writes through it at the top of its loop's body.
That is neither refused nor used: the step computes on the job's row, and the write is lost.
"""

# Variants: --numpy

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(job):
    model = nn.Embedding(2, 1)
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        optimizer = pt.Optimizer(optimizer, pt.convert(model), paceline.connect(job))
    row = model.weight.detach().numpy()[0] if "--numpy" in sys.argv else model.weight.data[0]
    for _ in optimizer.steps(range(4)) if job else range(4):
        (model.weight.data[0] if CONTROL else row)[:] = 0  # The row of unknown ids stays zero.
        optimizer.zero_grad()
        (-model(torch.arange(2)).sum()).backward()
        optimizer.step()
    return model.weight.flatten().tolist()


def main(job, *_):
    try:
        expected, seen = script(None), script(job)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
