"""A restart sees no progress in the epochs that it skips, stops early, and calls sys.exit(0) within
`with paceline.connect()`. With --in-handler it was called from an `except` clause instead.

With a plain `for` in place of epochs(), the first launch must be refused.
Promise: docs/pytorch.md: if training follows, only a verdict may read the model
Kind: wrong answer
"""
# Variants: --in-handler

import sys

import early_stop
from one_weight import launch

import verdict


def first_launch(job):
    early_stop.with_no_block(job, early_stop.kill_at(4, 2))


def restart(job):
    with launch(job, "trainer") as script:
        if "--in-handler" not in sys.argv:
            sys.exit(early_stop.train(script))
        try:
            raise FileNotFoundError
        except FileNotFoundError:
            early_stop.train(script)


def main(job, scratch, control):
    return early_stop.is_broken(job, first_launch, restart)


verdict.conclude(verdict.on_patient_cluster, main)
