"""A script takes `advance = scheduler.step` above its first loop, and calls that after each step.
It must not be refused, since it moves the scheduler just as the loop would.
The control calls scheduler.step().

Kind: error where it should work
Promise: with scheduler=, the script may keep its own scheduler.step()
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    model, rates = torch.nn.Linear(1, 1), []
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        advance = (lambda: scheduler.step()) if control else scheduler.step
        try:
            for _ in optimizer.steps(range(3), scheduler=scheduler):
                rates.append(optimizer.param_groups[0]["lr"])
                model.weight.sum().backward()
                optimizer.step()
                advance()
        except paceline.InvalidArgument as error:
            print("refused:", error)
    return rates != [1, 0.5, 0.25]


verdict.conclude(verdict.on_cluster, main)
