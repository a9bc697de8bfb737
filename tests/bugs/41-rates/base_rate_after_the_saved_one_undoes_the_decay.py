"""A run decays its rate by hand. One relaunch names the rate that it has reached, and must be
refused. The next names the base rate again, and must go on with the decay.
The control leaves out the first of these.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""

from rated import is_refused, launch, train

import verdict


def script(job, lr, count):
    rates = []
    with launch(job, lr) as (weight, optimizer):
        for epoch in optimizer.epochs("run", count):
            rates += train(weight, optimizer, f"run {epoch}")
            optimizer.param_groups[0]["lr"] *= 0.5
    return rates


def main(job, _, control):
    script(job, 1.0, 2)
    if not (control or is_refused(job, "paceline lr", script, 0.25, 3)):
        return True
    print(rates := script(job, 1.0, 5))
    return rates != [0.25, 0.125, 0.0625]


verdict.conclude(verdict.on_patient_cluster, main)
