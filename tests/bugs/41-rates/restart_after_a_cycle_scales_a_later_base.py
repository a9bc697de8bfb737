"""Two epochs follow a OneCycleLR, and each later one makes a scheduler of its own, which a restart
would lack. That must be refused before its loop trains. With one SequentialLR above epochs(), a
restart must have the rates of an unbroken launch. The control leaves out the first script.

Promise: the job saves the rates and the schedulers with each epoch
Kind: wrong answer, in silence
"""

from rated import is_refused, launch, train
from torch.optim.lr_scheduler import LambdaLR, OneCycleLR, SequentialLR

import verdict


def cycle(optimizer):
    return OneCycleLR(optimizer, 1, 4, cycle_momentum=False)


def in_each_epoch(job, count):
    with launch(job, run="in each epoch") as (weight, optimizer):
        first = cycle(optimizer)
        for epoch in optimizer.epochs("run", count):
            scheduler = first if epoch < 2 else LambdaLR(optimizer, lambda step: 1 - step / 4)
            train(weight, optimizer, f"first {epoch}", 2, scheduler=scheduler)


def in_sequence(job, run, dies_in=None):
    rates = []
    with launch(job, run=run, takes_over=True) as (weight, optimizer):
        parts = [cycle(optimizer), LambdaLR(optimizer, lambda step: 1 - step % 2 / 4)]
        scheduler = SequentialLR(optimizer, parts, [4])
        for epoch in optimizer.epochs("run", 5):
            if epoch == dies_in:
                raise MemoryError
            rates += train(weight, optimizer, f"{run} {epoch}", 2, scheduler=scheduler)
    return rates


def main(job, _, control):
    in_each_epoch(job, 2)
    if not (control or is_refused(job, "above epochs()", in_each_epoch, 5)):
        return True
    whole = in_sequence(job, "whole")
    parts = in_sequence(job, "parts", dies_in=3) + in_sequence(job, "parts")
    print("in one launch:", whole, "\nwith a restart:", parts)
    return whole != parts


verdict.conclude(verdict.on_patient_cluster, main)
