"""Two workers sum their losses over a pass, and call backward() after the loop. Each has had one
batch, which was saved as skipped, so the refusal comes too late. With --control they call
backward() and step() in the loop.
"""

# Open: expected to fail.

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import conclude, on_cluster

ITEMS = 2


def train(job, rank, control, together):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    with contextlib.suppress(paceline.InvalidArgument), paceline.connect(job) as worker:
        sgd, losses = torch.optim.SGD(model.parameters(), lr=1), []
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank, reduction="sum")
        together.wait(90)
        for index, items in enumerate(optimizer.steps(paceline.Pass("day", ITEMS, 1))):
            losses.append(model(torch.eye(ITEMS)[items]).sum())
            if index == 0:
                together.wait(90)
            if control:
                losses.pop().backward()
                optimizer.step()
                optimizer.zero_grad()
        if losses:
            sum(losses).backward()
            optimizer.step()


def main(job, _, control):
    together = mp.Barrier(2)
    finish(*[start(train, job, rank, control, together) for rank in range(2)])
    trained = (paceline.observe(job).read({"weight": None})["weight"] != 0).sum()
    saved = paceline.status(job)["passes"][0]["saved"]
    print(f"expected as many items saved as trained; seen {saved} and {trained}")
    return saved != trained


if __name__ == "__main__":
    conclude(on_cluster, main)
