"""A daily script has epochs, and then makes editing("decay"). From the second day on, that edit is
discarded. With --more, a relaunch of the first day raises the count of its epochs instead, which
must be refused, since the edit has followed them.

Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""
# Variants: --more

import sys

from one_weight import is_refused, is_wrong, launch

import verdict


def day(job, run, count=2):
    with launch(job, run=run) as script:
        for epoch in script.optimizer.epochs("train", count):
            script.train_pass(f"{run}, {epoch}")
        script.scale(0.5)


def main(job, scratch, control):
    day(job, "monday")
    if "--more" in sys.argv:
        return not is_refused("another name", day, job, "monday", 4) or is_wrong(job, 1)
    day(job, "tuesday")
    return is_wrong(job, 1.5)


verdict.conclude(verdict.on_patient_cluster, main)
