"""A loop that scores 16 batches of a pass and leaves by `break` moves the optimizer's unnamed
scheduler 16 steps, with no refusal. Training goes on at 0.185 in place of 1.

In the control the scoring loop has `scheduler=[]`.
Kind: wrong answer
Needs: plain use
Promise: A1, A33; CHANGELOG ("A loop that only scores moves no unnamed schedule", and one over a
  pass "is refused if the optimizer has a scheduler")
Cause: python/paceline/torch/loop/schedule.py: only Schedule.finish refuses scoring, and a loop that
  is left never gets there. Schedule.close takes back only own batches.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        held_out = paceline.Pass("held out", 20, batch=1)
        try:
            for at, _ in enumerate(optimizer.steps(held_out, scheduler=[] if control else None)):
                optimizer.skip()
                if at == 15:
                    break
            for _ in optimizer.steps(range(1)):
                before = model.weight.item()
                model.weight.sum().backward()
                optimizer.step()
                decay.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
        rate = round(before - model.weight.item(), 4)
    print("the first step was trained at", rate)
    return rate != 1


verdict.conclude(verdict.on_cluster, main)
