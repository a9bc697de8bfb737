"""A restart makes its optimizer with the rate that it has saved before the last epoch's decay.
That must be refused, or the saved decay would count twice. With the first rate it goes on.
The control names the first rate at once.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""

import torch
from rated import is_refused, launch, train

import verdict


def script(job, lr, dies_in=None):
    rates = []
    with launch(job, lr) as (weight, optimizer):
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        for epoch in optimizer.epochs("run", 4):
            if epoch == dies_in:
                raise MemoryError
            rates += train(weight, optimizer, f"run {epoch}")
            decay.step()
    return rates


def main(job, _, control):
    rates = script(job, 1.0, dies_in=2)
    if not (control or is_refused(job, "as it began", script, 0.5)):
        return True
    print(rates := rates + script(job, 1.0))
    return rates != [1, 0.5, 0.25, 0.125]


verdict.conclude(verdict.on_patient_cluster, main)
