"""A script with early stopping trains all of its epochs and ends without close(). When it is run
again, as a late worker or a repeated task is, it fails. So does the next day's run.

With --exit-0 it ends by sys.exit(0) within `with paceline.connect()`. The control closes.
Promise: docs/pytorch.md: what is finished under a name is skipped
Kind: needless error
"""
# Variants: --exit-0

import sys

import early_stop
from one_weight import is_wrong, launch

import forks
import verdict


def first_launch(job):
    if "--exit-0" not in sys.argv and not verdict.CONTROL:
        early_stop.with_no_block(job)
        return
    with launch(job, "trainer") as script:
        early_stop.train(script)
        if not verdict.CONTROL:
            sys.exit(0)


def next_day(job):
    with launch(job, "trainer", run="next") as script:
        script.train_pass("next")


def main(job, scratch, control):
    for script in first_launch, early_stop.with_no_block, next_day:
        forks.finish(forks.start(script, job))
    return is_wrong(job, 41)


verdict.conclude(verdict.on_patient_cluster, main)
