"""The edit at the top of a daily script over own batches is discarded on the second day. With
--between-passes, a restart after the first of two passes repeats the clamp at its top.

Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: wrong answer
"""
# Variants: --between-passes

import sys

from one_weight import Crash, is_wrong, launch

import verdict


def main(job, scratch, control):
    if "--between-passes" not in sys.argv:
        for day in "monday", "tuesday":
            with launch(job, run=day) as script:
                script.scale(0.5)
                script.train(range(8))
        return is_wrong(job, 12)
    for crashes in not control, False:
        with launch(job, run="day") as script:
            script.clamp(1)
            script.train_pass("first", 8)
            if crashes:
                raise Crash
            script.train_pass("second", 8)
    return is_wrong(job, 16)


verdict.conclude(verdict.on_patient_cluster, main)
