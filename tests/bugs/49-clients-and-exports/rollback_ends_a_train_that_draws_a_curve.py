"""A rollback to a checkpoint from before the model ends `paceline train --curve` with "unknown
table", and its pass is left unfinished.

With --control the run has no --curve, and goes on.

Kind: crash
Needs: ordinary fault
Promise: W20, training.md (Running it again): "A run goes on through a rollback"
Cause: apps/train/evaluator.cc reads with no retry, before the workers have declared the model
  again. Only their steps follow a rollback. Evaluator's constructor and ReadLife lack a retry too:
  a run without --curve failed so once, when the rollback met its start.
"""

import subprocess
import time

import paceline

from verdict import conclude, need, on_cluster


def main(job, folder, control):
    paceline.checkpoint(folder / "saved", job)
    options = "--synthetic 1500 --workers 1 --batch 10 --step-time 0.1" + (
        "" if control else " --curve 0.1"
    )
    run = subprocess.Popen(["paceline", "train", "--job", job, *options.split()])
    while not paceline.status(job).get("examples"):
        need(run.poll() is None, "the run ended early")
        time.sleep(0.1)
    need(run.poll() is None, "the run ended before the rollback")
    paceline.restore(folder / "saved", job, replace=True)
    code = run.wait(400)
    print(
        f"train ended with {code}, and the job has {paceline.status(job).get('examples')} of 1500 "
        f"examples"
    )
    return code != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
