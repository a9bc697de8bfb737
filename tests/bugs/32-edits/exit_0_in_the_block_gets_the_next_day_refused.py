"""A daily script finishes its pass, and calls sys.exit(0) within `with paceline.connect()`. The
next day's run is refused as if that one were unfinished.

With --in-handler the script ends normally, but was called from an `except` clause. The control
leaves the block at its end.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: needless error
"""
# Variants: --in-handler

import contextlib
import sys

from one_weight import is_wrong, launch

import verdict


def day(job, name, exits=False):
    with contextlib.suppress(SystemExit), launch(job, "trainer", run=name) as script:
        script.clamp(1)
        script.train_pass(name, 6)
        if exits:
            sys.exit(0)


def main(job, scratch, control):
    if "--in-handler" in sys.argv and not control:
        try:
            (scratch / "monday.pt").read_bytes()
        except FileNotFoundError:
            day(job, "monday")
    else:
        day(job, "monday", exits=not control)
    day(job, "tuesday")
    return is_wrong(job, 7)


verdict.conclude(verdict.on_patient_cluster, main)
