"""A daily script passes its finished pretraining, clamps, and trains the day's own batches in a
loop that it leaves by `break`. From the second day on, the clamp is discarded.

With --scoring it scores in a pause, and then trains the day's pass. The control has no pretraining.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""
# Variants: --scoring

import sys

import daily_clamp

import verdict


def main(job, scratch, control):
    then = "scoring" if "--scoring" in sys.argv else "break"
    return daily_clamp.is_lost(job, scratch, control, then)


verdict.conclude(verdict.on_patient_cluster, main)
