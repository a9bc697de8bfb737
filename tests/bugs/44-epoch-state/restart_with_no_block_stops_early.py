"""A script with early stopping, and no `with` for its worker, is killed between two passes. Its
restart sees no progress in the epochs that it skips, and ends.

With a plain `for` in place of epochs(), the first launch must be refused.
Promise: docs/pytorch.md: if training follows, only a verdict may read the model
Kind: wrong answer
"""

import early_stop

import verdict


def first_launch(job):
    early_stop.with_no_block(job, early_stop.kill_at(4, None))


def main(job, scratch, control):
    return early_stop.is_broken(job, first_launch)


verdict.conclude(verdict.on_patient_cluster, main)
