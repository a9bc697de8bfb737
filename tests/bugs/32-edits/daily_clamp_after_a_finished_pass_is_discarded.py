"""A daily script passes its finished pretraining, clamps, and trains the day's own batches, or with
--files the new files. From the second day on, the clamp is discarded.

The control has no pretraining.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""
# Variants: --files

import sys

import daily_clamp

import verdict


def main(job, scratch, control):
    return daily_clamp.is_lost(job, scratch, control, "files" if "--files" in sys.argv else "own")


verdict.conclude(verdict.on_patient_cluster, main)
