"""A relaunch of 0.8.0's epochs adds clip_norm=0.01, which is dropped in silence. It must be
refused, and a new run must then clip.

Promise: docs/pytorch.md: a known name with other settings is refused
Kind: wrong answer
"""

import upgrades
from one_weight import is_refused, is_wrong, launch


def train(job, epochs=(0,), **options):
    with launch(job, **options) as script:
        for at in script.optimizer.epochs("run", len(epochs)):
            script.train_pass(f"run {epochs[at]}")


def go_on(job):
    if not is_refused("run=", train, job, (0, 1), clip_norm=0.01):
        return True
    train(job, (1,), clip_norm=0.01, run="clipped")
    return is_wrong(job, 1.01)


upgrades.conclude(train, go_on, "0.8.0", "days")
