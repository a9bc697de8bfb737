"""A run with a OneCycleLR up to 1 is relaunched with lr=0.1 and an ExponentialLR. That must be
refused, and not go on from the cycle's saved rates. A new run then begins at 0.1.
The control begins that run at once.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""

from rated import is_refused, launch, train
from torch.optim.lr_scheduler import ExponentialLR, OneCycleLR

import verdict


def script(job, lr, make, count, run=""):
    rates = []
    with launch(job, lr, run=run) as (weight, optimizer):
        scheduler = make(optimizer)
        for epoch in optimizer.epochs("run", count):
            rates += train(weight, optimizer, f"{run} {epoch}", 2, scheduler=scheduler)
    return rates


def main(job, _, control):
    script(job, 1, lambda it: OneCycleLR(it, 1, 10, cycle_momentum=False), 2)
    lower = 0.1, lambda it: ExponentialLR(it, 0.9)
    if not (control or is_refused(job, "run=", script, *lower, 4)):
        return True
    print(rates := script(job, *lower, 1, run="lower"))
    return rates != [0.1, 0.09]


verdict.conclude(verdict.on_patient_cluster, main)
