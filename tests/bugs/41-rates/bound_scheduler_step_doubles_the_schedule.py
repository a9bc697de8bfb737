"""A script takes `advance = scheduler.step` above its first loop, and calls that after each step.
With `scheduler=` and a StepLR, the rate must not decay twice as fast.
With --pair, a second optimizer's scheduler is stepped next, by its own step().
The control calls scheduler.step().

Kind: wrong answer
Promise: with scheduler=, the script may keep its own scheduler.step()
"""
# Variants: --pair

import sys

import torch

import paceline
import paceline.torch as pt

import verdict

RIGHT = [1, 1, 0.5, 0.5, 0.25, 0.25]


def main(job, _, control):
    model, rates = torch.nn.Linear(1, 1), []
    with paceline.connect(job) as worker:
        if "--pair" in sys.argv:
            scheduled = [torch.optim.SGD([each], lr=1) for each in model.parameters()]
            optimizer = pt.Optimizer(scheduled, model, worker)
        else:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            scheduled = [optimizer]
        scheduler, *others = (torch.optim.lr_scheduler.StepLR(it, 2, 0.5) for it in scheduled)
        named = [scheduler, *others] if others else scheduler
        advance = (lambda: scheduler.step()) if control else scheduler.step
        try:
            for _ in optimizer.steps(range(6), scheduler=named):
                rates.append(optimizer.param_groups[0]["lr"])
                model.weight.sum().backward()
                optimizer.step()
                advance()
                for other in others:
                    other.step()
        except paceline.InvalidArgument as error:
            print(f"refused after the rates {rates}: {error}")
            return True
    print(f"the rates are {rates}, and PyTorch's are {RIGHT}")
    return rates != RIGHT


verdict.conclude(verdict.on_cluster, main)
