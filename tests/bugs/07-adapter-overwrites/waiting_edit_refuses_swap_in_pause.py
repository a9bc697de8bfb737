"""A daily script edits the weights, validates other weights in paused(), and puts its own back.
That is refused from the second day on. With --control it validates nothing.
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def daily(job, day):
    model = nn.Linear(2, 1, bias=False)
    nn.init.constant_(model.weight, 8)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=0)
        if day:
            with optimizer.editing(), torch.no_grad():
                model.weight.mul_(0.5)
        if day and not CONTROL:
            with optimizer.paused():
                own = copy.deepcopy(model.state_dict())
                model.load_state_dict({"weight": torch.zeros(1, 2)})
                model.load_state_dict(own)
        for _ in optimizer.steps(paceline.Pass(f"day {day}", 2, 1)):
            optimizer.zero_grad()
            model(torch.tensor([1.0, 0.0])).sum().backward()
            optimizer.step()


def main(job, *_):
    for day in range(3):
        try:
            daily(job, day)
        except paceline.InvalidArgument as error:
            print(f"day {day} was refused: {error}")
            return True
    seen = paceline.observe(job).read({"weight": None})["weight"].ravel()[1]
    print(f"expected 8, halved twice; seen {seen}")
    return seen != 2


if __name__ == "__main__":
    conclude(on_cluster, main)
