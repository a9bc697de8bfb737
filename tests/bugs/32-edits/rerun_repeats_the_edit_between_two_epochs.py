"""A script has epochs("pretrain"), zeroes its head, and then has epochs("tune"). It is run again
after its close(), zeroes the head again, and skips the finished tuning.

The control has plain passes in place of the first epochs().
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""

from one_weight import is_wrong, launch

import verdict


def main(job, scratch, control):
    for _ in range(2):
        with launch(job, run="day") as script:
            for epoch in range(2) if control else script.optimizer.epochs("pretrain", 2):
                script.train_pass(f"pretrain {epoch}")
            script.scale(0)
            for epoch in script.optimizer.epochs("tune", 3):
                script.train_pass(f"tune {epoch}")
        if is_wrong(job, 3):
            return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
