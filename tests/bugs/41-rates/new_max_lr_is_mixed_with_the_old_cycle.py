"""A relaunch in epochs() lowers OneCycleLR's max_lr, and leaves the optimizer's own lr as it was.
It must be refused, since the saved cycle has the old peak. A new run then trains at the new one.
The control begins that run at once.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""

import torch
from rated import is_refused, launch, train

import verdict


def script(job, peak, count, run=""):
    rates = []
    with launch(job, 0.001, run=run) as (weight, optimizer):
        cycle = torch.optim.lr_scheduler.OneCycleLR(optimizer, peak, 20, cycle_momentum=False)
        for epoch in optimizer.epochs("run", count):
            rates += train(weight, optimizer, f"{run} {epoch}")
            cycle.step()
    return rates


def main(job, _, control):
    script(job, 1.0, 1)
    if not (control or is_refused(job, "run=", script, 0.01, 10)):
        return True
    print("with max_lr=0.01:", rates := script(job, 0.01, 10, run="lower"))
    return max(rates) != 0.01


verdict.conclude(verdict.on_patient_cluster, main)
