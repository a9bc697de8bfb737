"""A daily script passes its finished pretraining, clamps in editing(repeatable=True), and trains
the day's own batches in a loop that it leaves by `break`. With --scoring it scores in steps(), and
then trains the day's pass. From the second day on, the clamp is discarded with no error.

The control has no pass above the clamp.
Promise: docs/pytorch.md of 0.8.0: repeatable edits are always written
Cause: only a launch that has ended its files or own batches tells a new day from a restart.
Kind: lost data (an edit), in silence
"""
# Open: a restart makes the same calls.
# Variants: --scoring

import sys

import daily_clamp

import verdict


def main(job, scratch, control):
    then = "scoring" if "--scoring" in sys.argv else "break"
    return daily_clamp.is_lost(job, scratch, control, then)


verdict.conclude(verdict.on_patient_cluster, main)
