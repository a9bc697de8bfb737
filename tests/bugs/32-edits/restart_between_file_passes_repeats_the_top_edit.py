"""A script sets its weights at its top, trains three FilePasses, and fails after the second. The
restart makes the edit again and skips the two finished passes, so their training is wiped.

The control has a Pass for each.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""

import os

from one_weight import Crash, a_pass, is_wrong, launch

import paceline

import verdict


def main(job, scratch, control):
    (file := scratch / "rows.txt").write_text("1\n")
    os.utime(file, (0, 0))
    for dies_in in 1, None:
        with launch(job, run="day") as script:
            script.scale(0)
            for epoch in range(3):
                name = f"epoch {epoch}"
                script.train(a_pass(name) if control else paceline.FilePass(name, scratch, 1))
                if epoch == dies_in:
                    raise Crash
    return is_wrong(job, 3)


verdict.conclude(verdict.on_patient_cluster, main)
