"""A daily script pretrains once, clamps, and trains today's pass. From the second day on it is
refused. With editing(repeatable=True) it must be refused at once, and be told what to write.

The control has no pretraining.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: needless error
"""

import daily_clamp
from one_weight import is_refused, launch

import verdict


def main(job, scratch, control):
    with launch(job) as script:
        if not is_refused("editing(name)", script.optimizer.editing, repeatable=True):
            return True
    return daily_clamp.is_lost(job, scratch, control, "pass")


verdict.conclude(verdict.on_patient_cluster, main)
