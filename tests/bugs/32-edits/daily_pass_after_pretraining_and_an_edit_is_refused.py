"""A script pretrains once in epochs(), edits once, and then trains today's pass, all in one long
run. From the second day on it is refused.

The control pretrains on a plain pass.
Promise: docs/pytorch.md: what is finished under a name is skipped
Kind: needless error
"""

from one_weight import is_wrong, launch

import verdict


def main(job, scratch, control):
    for day in 0, 1, 1:
        with launch(job, run="all days") as script:
            for epoch in range(1) if control else script.optimizer.epochs("pretrain", 1):
                script.train_pass(f"pretrain {epoch}")
            script.scale(0.5)
            script.train_pass(f"day {day}")
    return is_wrong(job, 2.5)


verdict.conclude(verdict.on_patient_cluster, main)
