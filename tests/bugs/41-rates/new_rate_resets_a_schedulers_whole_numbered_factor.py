"""A scheduler of the script's own begins with `self.factor = 1` and has halved it. A relaunch names
twice the rate. The factor goes back to 1, so it trains at twice the rate that is due, for good.

Only --float, where the factor begins at 1.0, is open. The control relaunches with three times the
rate.
Kind: wrong answer, in silence
Needs: plain use
Promise: docs/pytorch.md: "Any other rate is their new base, and they go on in proportion to it"
Cause: Renaming._has_followed takes state whose fresh value is the saved one times the rates' ratio
  for a setting that follows the rate.
"""
# Open: wrong answer.
# Variants: --float

import math
import sys

import torch

import paceline
import paceline.torch as pt

import verdict


class Halving(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer):
        self.factor = 1.0 if "--float" in sys.argv else 1
        super().__init__(optimizer)

    def get_lr(self):
        if self.last_epoch == 1:
            self.factor *= 0.5
        return [it * self.factor for it in self.base_lrs]


def launch(job, lr, count):
    model, rates = torch.nn.ParameterList([torch.zeros(1)]), []
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
        decay = Halving(optimizer)
        for epoch in optimizer.epochs("run", count):
            before = model[0].item()
            for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 1, 1, fingerprint="data")):
                (-model[0].sum()).backward()
                optimizer.step()
            rates.append(round(model[0].item() - before, 4))
            decay.step()
    return rates


def main(job, _, control):
    lr = 0.3 if control else 0.2
    first, second = launch(job, 0.1, 2), launch(job, lr, 5)
    print("with 0.1:", first, f"and then with {lr}:", second)
    return not all(math.isclose(it, lr / 2) for it in second)


verdict.conclude(verdict.on_patient_cluster, main)
