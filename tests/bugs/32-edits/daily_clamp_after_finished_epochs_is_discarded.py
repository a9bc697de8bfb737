"""A daily script passes the finished pass of its epochs(), clamps, and trains the day's own
batches. From the second day on, the clamp is discarded.

Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""

import daily_clamp

import verdict


def main(job, scratch, control):
    return daily_clamp.is_lost(job, scratch, control, "epochs")


verdict.conclude(verdict.on_patient_cluster, main)
