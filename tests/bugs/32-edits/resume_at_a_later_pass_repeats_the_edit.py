"""A script pretrains, resets a head, and tunes from the epoch that its own checkpoint names. A
restart goes straight to a new pass and makes the edit again, which wipes two passes.

The control goes through the finished passes again.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""

from one_weight import Crash, is_wrong, launch

import verdict


def main(job, scratch, control):
    first = 0  # As in a checkpoint of the script's own.
    for dies_after in 1, None:
        with launch(job, run="day") as script:
            script.train_pass("pretraining")
            script.scale(0)
            for epoch in range(0 if control else first, 3):
                script.train_pass(f"tuning {epoch}")
                first = epoch + 1
                if epoch == dies_after:
                    raise Crash
    return is_wrong(job, 3)


verdict.conclude(verdict.on_patient_cluster, main)
