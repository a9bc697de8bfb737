"""A validation loop that calls skip() on every batch, as rule 1 says to, moves the training's
scheduler once for each batch that it scores.

The script names no scheduler, and never steps one in that loop. The manual says that such a loop is
refused. It is not, and the next epoch trains at a rate that has decayed. The control validates over
the batches themselves.
Kind: wrong answer
Needs: plain use
Promise: A33 and A1 (docs/pytorch.md, rule 4: outside epochs(), "a loop that does not step that is
  refused"; rule 1: "in a loop that only scores")
Cause: python/paceline/torch/loop/loops.py:Loops._schedule assumes the optimizer's scheduler, and
  open_step.py:OpenStep.leave_batch leaves out Schedule.require_stepped for every skipped step, so
  the assumption is never checked.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def train(worker):
    model, batches, rates = torch.nn.Linear(1, 1), [torch.ones(1)] * 10, []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
    scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, total_iters=40)
    skips = worker and not verdict.CONTROL
    for _ in range(4):
        rates.append(round(optimizer.param_groups[0]["lr"], 4))
        for x in optimizer.steps(batches) if worker else batches:
            model(x).sum().backward()
            optimizer.step()
            scheduler.step()
        for x in optimizer.steps(batches) if skips else batches:
            with torch.no_grad():
                model(x)
            if skips:
                optimizer.skip()
    return rates


def main(job, *_):
    try:
        with paceline.connect(job) as worker:
            rates = train(worker)
    except ValueError as error:
        print("refused:", error)
        return False
    print("each epoch's first rate: PyTorch", train(None), "the job", rates)
    return rates != train(None)


verdict.conclude(verdict.on_cluster, main)
