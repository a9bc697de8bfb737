"""A scheduler of the script's own begins with `self.factor = 1`, or 1.0 with --float, and has
halved it. A relaunch that names twice the rate must be refused. With `paceline lr` in its place,
the factor must stay halved. The control goes straight to that.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""
# Variants: --float

import sys

import torch
from rated import is_refused, launch, train

import paceline

import verdict


class Halving(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer):
        self.factor = 1.0 if "--float" in sys.argv else 1
        super().__init__(optimizer)

    def get_lr(self):
        if self.last_epoch == 1:
            self.factor *= 0.5
        return [it * self.factor for it in self.base_lrs]


def script(job, lr, count):
    rates = []
    with launch(job, lr) as (weight, optimizer):
        decay = Halving(optimizer)
        for epoch in optimizer.epochs("run", count):
            rates += train(weight, optimizer, f"run {epoch}")
            decay.step()
    return rates


def main(job, _, control):
    script(job, 0.1, 2)
    if not (control or is_refused(job, "paceline lr", script, 0.2, 5)):
        return True
    paceline.set_lr(0.2, job)
    print("after `paceline lr 0.2`:", rates := script(job, 0.1, 5))
    return rates != [0.1] * 3


verdict.conclude(verdict.on_patient_cluster, main)
