"""A warm-up of the script's own, which is no LRScheduler, holds a StepLR and is named as
scheduler=. The loop must move both, and not take the StepLR for one that the script has stepped.
In the control the same class derives from LRScheduler.

Kind: needless error
Promise: scheduler= takes any scheduler with step(), state_dict() and load_state_dict()
"""

import torch
from torch.optim.lr_scheduler import LRScheduler, StepLR

import paceline
import paceline.torch as pt

import verdict

RIGHT = [0.25, 0.5, 1, 1, 0.5, 0.5]


class WarmUp(LRScheduler if verdict.CONTROL else object):
    def __init__(self, optimizer, after):
        self.optimizer, self.after, self.steps = optimizer, after, 0
        optimizer.param_groups[0]["lr"] = 0.25

    def step(self):
        self.steps += 1
        if self.steps <= 2:
            self.optimizer.param_groups[0]["lr"] *= 2
        else:
            self.after.step()

    def state_dict(self):
        return {"steps": self.steps, "after": self.after.state_dict()}

    def load_state_dict(self, state):
        self.steps = state["steps"]
        self.after.load_state_dict(state["after"])


def main(job, *_):
    model, rates = torch.nn.Linear(1, 1), []
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        scheduler = WarmUp(optimizer, StepLR(optimizer, 2, 0.5))
        try:
            for _ in optimizer.steps(range(6), scheduler=scheduler):
                rates.append(optimizer.param_groups[0]["lr"])
                model.weight.sum().backward()
                optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
    print(f"the rates are {rates}, and should be {RIGHT}")
    return rates != RIGHT


verdict.conclude(verdict.on_cluster, main)
