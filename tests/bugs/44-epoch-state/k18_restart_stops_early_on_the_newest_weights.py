"""A script with early stopping is killed in epoch 4 of 8. Its restart sees no progress in the
epochs that it skips, and stops for good.

With a plain `for` in place of epochs(), the first launch must be refused.
Promise: docs/pytorch.md: if training follows, only a verdict may read the model
Kind: wrong answer
"""

import early_stop
from one_weight import launch

import verdict


def in_block(job, *fault):
    with launch(job, "trainer") as script:
        early_stop.train(script, *fault)


def main(job, scratch, control):
    return early_stop.is_broken(job, lambda job: in_block(job, early_stop.kill_at(4, 2)), in_block)


verdict.conclude(verdict.on_patient_cluster, main)
