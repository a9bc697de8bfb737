"""A script takes `advance = scheduler.step` above its first loop, for a staircase scheduler of its
own that counts in `steps`. The rate must not decay twice as fast.
The control calls scheduler.step().

Kind: wrong answer
Promise: with scheduler=, the script may keep its own scheduler.step()
"""

import torch

import paceline
import paceline.torch as pt

import verdict

RIGHT = [1, 1, 0.5, 0.5, 0.25, 0.25]


class Staircase:
    def __init__(self, optimizer):
        self.optimizer, self.steps = optimizer, 0

    def step(self):
        self.steps += 1
        self.optimizer.param_groups[0]["lr"] = 0.5 ** (self.steps // 2)

    def state_dict(self):
        return {"steps": self.steps}

    def load_state_dict(self, state):
        self.steps = state["steps"]


def main(job, _, control):
    model, rates = torch.nn.Linear(1, 1), []
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        scheduler = Staircase(optimizer)
        advance = (lambda: scheduler.step()) if control else scheduler.step
        try:
            for _ in optimizer.steps(range(6), scheduler=scheduler):
                rates.append(optimizer.param_groups[0]["lr"])
                model(torch.ones(1)).sum().backward()
                optimizer.step()
                advance()
        except paceline.InvalidArgument as error:
            print(f"refused after the rates {rates}: {error}")
            return True
    print(f"the rates are {rates}, and should be {RIGHT}")
    return rates != RIGHT


verdict.conclude(verdict.on_cluster, main)
