"""A daily script with its own batches begins with an edit. Yesterday's launch did not close its
worker, so today's edit is discarded. With no run=, the first launch must be refused.

With --break, yesterday's closes, but has left its loop early. The control ends its loop and closes.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: wrong answer
"""
# Variants: --break

import sys

from one_weight import Script, is_refused, is_wrong

import paceline

import verdict


def day(job, run, end="close"):
    script = Script(paceline.connect(job, "trainer"), run=run)
    script.scale(0.5)
    for item in script.optimizer.steps(range(8 if end == "break" else 4)):
        script.step()
        if (end, item) == ("break", 3):
            break
    if end != "no close":
        script.worker.close()


def main(job, scratch, control):
    if not is_refused("run=", day, job, ""):
        return True
    day(job, "monday", "close" if control else "break" if "--break" in sys.argv else "no close")
    day(job, "tuesday")
    return is_wrong(job, 6)


verdict.conclude(verdict.on_patient_cluster, main)
