"""A script's new rate outlasts a later `paceline lr`, if the job was rolled back to before that
script's first launch while it was not running.

Day 2 names 0.5 where day 1 named 0.1. It is stopped and rolled back, the operator sets 0.01, and
it is started again unchanged. The control leaves out the rollback.
Kind: wrong answer
Needs: ordinary fault
Promise: O37 (docs/cli.md, `lr`: a restarted script may name the old rate, and trains at the new)
Cause: python/paceline/torch/loop/operator_rates.py keeps a script's rate in the job's records,
  which a rollback takes back, so the rate is new to the job once more.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, lr):
    """How far the last step has moved a weight whose gradient is 1."""
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=lr), model, worker)
        for _ in optimizer.steps(range(10)):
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
    print("the restart trains at", rate := launch(job, 0.5))
    return rate != 0.01


verdict.conclude(verdict.on_cluster, main)
