"""A restart makes its optimizer with the rate that it had reached. The dense weights go on at that,
but a table with its own optimizer goes back to its first rate: 8 for 1.

The control names the base rate.
Promise: docs/pytorch.md: the saved rates go on as they are if a launch names "the very rate that
they had reached"; rows with their own optimizer follow the group's schedule
Cause: their scale is the group's `lr` over its paceline_named_lr, which is now the reached rate.
Kind: wrong answer, in silence
"""
# Open: wrong answer.

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, lr, count):
    """Gives the row's move in each epoch, and the rate that it has reached."""
    model = torch.nn.ModuleDict({"rows": torch.nn.Embedding(4, 1), "top": torch.nn.Linear(1, 1)})
    model, moves, ids = pt.convert(model, optimizer=paceline.SGD(lr=8)), [], torch.tensor([0])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr), model, worker)
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        for epoch in optimizer.epochs("run", count):
            before = model["rows"](ids).item()
            for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 1, 1, fingerprint="data")):
                (-model["rows"](ids).sum()).backward()
                optimizer.step()
            moves.append(round(model["rows"](ids).item() - before, 3))
            decay.step()
        return moves, optimizer.param_groups[0]["lr"]


def main(job, _, control):
    moves, reached = launch(job, 1, 3)
    moves += launch(job, 1 if control else reached, 5)[0]
    print("the rows' rates by epoch:", moves)
    return moves != [8, 4, 2, 1, 0.5]


verdict.conclude(verdict.on_patient_cluster, main)
