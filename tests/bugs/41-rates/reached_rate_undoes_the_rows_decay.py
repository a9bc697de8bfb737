"""A restart makes its optimizer with the rate that it had reached, so a table with its own
optimizer would go back to its first rate. That must be refused, and with the base rate the rows'
decay must go on. The control names the base rate at once.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""

import torch
from rated import is_refused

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
            for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 1, 1, fingerprint="data")):
                (-(before := model["rows"](ids).sum())).backward()
                optimizer.step()
            moves.append(round(model["rows"](ids).item() - before.item(), 3))
            decay.step()
        return moves, optimizer.param_groups[0]["lr"]


def main(job, _, control):
    moves, reached = launch(job, 1, 3)
    if not (control or is_refused(job, "as it began", launch, reached, 5)):
        return True
    moves += launch(job, 1, 5)[0]
    print("the rows' rates by epoch:", moves)
    return moves != [8, 4, 2, 1, 0.5]


verdict.conclude(verdict.on_patient_cluster, main)
