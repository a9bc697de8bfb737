"""A daily script passes its finished pretraining, clamps in editing(repeatable=True), and trains
the day's own batches, or with --files the new files. From the second day on, the clamp is discarded
with no error. 0.8.0 ran the script rightly. A refusal passes if it has changed nothing.

The control has no pass above the clamp.
Promise: docs/pytorch.md of 0.8.0: repeatable edits are always written
Cause: own batches and files after such an edit were always taken for a restart's.
Kind: lost data (an edit), in silence
"""
# Variants: --files

import sys

import daily_clamp

import verdict


def main(job, scratch, control):
    return daily_clamp.is_lost(job, scratch, control, "files" if "--files" in sys.argv else "own")


verdict.conclude(verdict.on_patient_cluster, main)
