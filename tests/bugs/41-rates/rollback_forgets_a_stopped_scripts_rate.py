"""Day 2 names 0.5 where day 1 named 0.1. It is stopped and rolled back to before its first launch,
the operator sets 0.01, and it is started again unchanged. It must not train at 0.5. Its rate is new
to the job once more, so it is refused, and goes on as the error says.
The control leaves out the rollback.

Kind: wrong answer
Needs: ordinary fault
Promise: no script overrides `paceline lr`
"""

import torch
from rated import is_refused

import paceline
import paceline.torch as pt

import verdict


def launch(job, lr):
    """How far the last step has moved a weight whose gradient is 1."""
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=lr), model, worker)
        for _ in optimizer.steps(range(10), resumes_itself=True):
            before = model.weight.item()
            model.weight.sum().backward()
            optimizer.step()
        return round(before - model.weight.item(), 4)


def main(job, folder, control):
    launch(job, 0.1)
    paceline.checkpoint(folder / "saved", job)
    launch(job, 0.5)
    if not control:
        paceline.restore(folder / "saved", job, replace=True)
    paceline.set_lr(0.01, job)
    if not (control or is_refused(job, "lr=0.01", launch, 0.5)):
        return True
    print("the restart trains at", rate := launch(job, 0.5 if control else 0.01))
    return rate != 0.01


verdict.conclude(verdict.on_cluster, main)
