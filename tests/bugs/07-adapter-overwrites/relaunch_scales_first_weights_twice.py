"""A script scales a layer by hand after making its optimizer, before the first step, as a warm
start may. It crashes in its first batch and is launched again. The job holds no step, but the
layer has now been scaled twice. With --control there is no crash.
"""

import os

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import conclude, on_cluster


def launch(job, crashes):
    model = nn.Linear(1, 1, bias=False)
    nn.init.ones_(model.weight)
    # With another name, the crashed worker would count in the weight of the step.
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.125), model, worker)
        with torch.no_grad():
            model.weight.mul_(0.5)
        for batch in optimizer.steps([torch.ones(1)]):
            if crashes:
                os._exit(0)
            optimizer.zero_grad()
            model(batch).sum().backward()
            optimizer.step()


def main(job, scratch, control):
    for crashes in (False,) if control else (True, False):
        forks.finish(forks.start(launch, job, crashes))
    weight = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"expected 0.5 - 0.125 = 0.375, seen {weight}")
    return weight != 0.375


if __name__ == "__main__":
    conclude(on_cluster, main)
