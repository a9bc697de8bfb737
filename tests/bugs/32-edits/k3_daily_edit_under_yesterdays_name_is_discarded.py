"""The edit at the top of a daily script is made on the first day only, and later days train their
passes without it. With no run=, the first day must be refused.

Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""

from one_weight import is_refused, is_wrong, launch

import verdict


def day(job, name, run):
    with launch(job, run=run) as script:
        script.scale(0.5)
        script.train_pass(name, 8)


def main(job, scratch, control):
    if not is_refused("run=", day, job, "monday", ""):
        return True
    for name in "monday", "tuesday":
        day(job, name, name)
    return is_wrong(job, 12)


verdict.conclude(verdict.on_patient_cluster, main)
