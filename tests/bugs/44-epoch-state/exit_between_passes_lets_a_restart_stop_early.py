"""A script with early stopping, and no `with` for its worker, answers SIGTERM with sys.exit(1)
between two passes. Its restart sees no progress in the epochs that it skips, and ends.

With a plain `for` in place of epochs(), the first launch must be refused.
Promise: docs/pytorch.md: if training follows, only a verdict may read the model
Kind: wrong answer
"""

import signal
import sys

import early_stop

import verdict


def first_launch(job):
    if not verdict.CONTROL:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    early_stop.with_no_block(
        job, lambda *at: at == (4, None) and signal.raise_signal(signal.SIGTERM)
    )


def main(job, scratch, control):
    return early_stop.is_broken(job, first_launch)


verdict.conclude(verdict.on_patient_cluster, main)
