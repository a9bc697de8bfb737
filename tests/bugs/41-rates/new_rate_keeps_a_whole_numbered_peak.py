"""A run with CyclicLR(lr / 10, lr) is launched with lr=1, an int, and again with lr=0.2. That must
be refused, and not go on with the old peak. A new run then has the new peak.
The control begins that run at once.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""

import torch
from rated import is_refused, launch, train

import verdict


def script(job, lr, count, run=""):
    rates = []
    with launch(job, lr, run=run) as (weight, optimizer):
        cycle = torch.optim.lr_scheduler.CyclicLR(optimizer, lr / 10, lr, 2, cycle_momentum=False)
        for epoch in optimizer.epochs("run", count):
            rates += train(weight, optimizer, f"{run} {epoch}", 4, scheduler=cycle)
    return rates


def main(job, _, control):
    script(job, 1, 1)
    if not (control or is_refused(job, "run=", script, 0.2, 2)):
        return True
    print("with lr=0.2:", rates := script(job, 0.2, 1, run="second"))
    return max(rates) != 0.2


verdict.conclude(verdict.on_patient_cluster, main)
