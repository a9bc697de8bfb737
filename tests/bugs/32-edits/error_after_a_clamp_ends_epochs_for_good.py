"""A script clamps in each verdict. An error after the second one's clamp leaves epochs(), and the
restart trains none of the other three epochs.

The control has no error.
Promise: docs/pytorch.md: an unfinished verdict runs again
Kind: lost data, in silence
"""

from one_weight import Crash, is_wrong, launch

import verdict


def main(job, scratch, control):
    for fails_in in None if control else 1, None:
        with launch(job) as script:
            for epoch in script.optimizer.epochs("run", 5):
                script.train_pass(f"run {epoch}")
                script.clamp(100)
                if epoch == fails_in:
                    raise Crash
    return is_wrong(job, 5)


verdict.conclude(verdict.on_patient_cluster, main)
