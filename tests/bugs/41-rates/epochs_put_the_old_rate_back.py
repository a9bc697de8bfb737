"""A script goes through all days, each in epochs(). On the second day it is launched with lr=0.01
in place of 1, and passing over yesterday's finished epochs would put 1 back. With --amid it would
go on in unfinished epochs, as after a divergence. With --clip it adds clip_norm=0.01 instead.
Each must be refused, and a new run must then train as the script says.
The control begins that run at once.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""
# Variants: --amid --clip

import sys

from rated import is_refused, launch, train

import verdict


def script(job, days, count, dies_in=None, **options):
    rates = []
    with launch(job, **options) as (weight, optimizer):
        for day in days:
            for epoch in optimizer.epochs(f"day {day}", count):
                if epoch == dies_in:
                    raise MemoryError
                rates += train(weight, optimizer, f"day {day}, {epoch}")
    return rates


def main(job, _, control):
    clips = "--clip" in sys.argv
    is_amid = clips or "--amid" in sys.argv
    count, options = 2 if is_amid else 1, {"clip_norm": 0.01} if clips else {"lr": 0.01}
    script(job, [0], count, dies_in=1)
    days = [0] if is_amid else [0, 1]
    if not (control or is_refused(job, "run=", script, days, count, **options)):
        return True
    print(rates := script(job, [1], 1, run="day 1", takes_over=is_amid, **options))
    return rates != [0.01]


verdict.conclude(verdict.on_patient_cluster, main)
