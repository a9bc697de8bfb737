"""A loop over a list does not go back after a rollback, if its body takes another step first.

A worker trains 30 batches, and after every tenth it scores in a nested loop, which pushes counters.
A checkpoint is taken at batch 5, and the operator rolls back to it around the time of the scoring
at batch 20. The outer loop goes on with batch 20 and ends with no error. Batches 5 to 19 are not in
the model. With --begin the body takes its other step with worker.begin(), as a GAN would. With
--control the rollback comes a batch earlier, so the outer loop is the first to take a step after
it.

Kind: data left out in silence
Needs: a rollback, and a loop without cursors whose body takes steps of its own
Promise: docs/checkpoints.md (O17): a loop over a list "Goes back to the batch after its last step
  in the checkpoint". CHANGELOG.md: `worker.steps()` "raises `RolledBack` if it cannot get the
  undone batches". L40: it ends when all are saved.
Cause: python/paceline/_rewind.py, Rewinder.rewind, takes the name's present `trained_below` for the
  checkpoint's. Any step that is saved after the rollback has raised it above all of the loop's
  clocks, so the bisection finds that nothing was undone.
"""

# Variants: --begin

import sys

import numpy as np

import paceline

from verdict import CONTROL, conclude

BATCHES = 30


def score(worker):
    if "--begin" in sys.argv:
        worker.begin().push({"scores": [1]}, weightless=True).wait(120)
        return
    for step, _ in worker.steps(range(3)):
        step.push({"scores": [1]}, weightless=True)


def train(worker, job):
    for step, batch in worker.steps(range(BATCHES)):
        step.push({"seen": ([batch], [1])}).wait(120)
        if batch == 4 and not worker.rolled_back_at:
            paceline.checkpoint(f"{job}/saved", job)
        if batch == (18 if CONTROL else 19) and not worker.rolled_back_at:
            paceline.restore(f"{job}/saved", job, replace=True)
            worker.tables()  # The worker has heard of it.
        if batch % 10 == 9:
            score(worker)


def main():
    with paceline.local_cluster(1, silent_timeout=120, idle_timeout=120) as job:
        with paceline.connect(job, "w0") as worker:
            worker.sparse("seen", 1)
            worker.dense("scores", 1)
            try:
                train(worker, job)
            except paceline.RolledBack as error:
                print("the script was told:", error)
                return False
        counts = paceline.observe(job).read({"seen": np.arange(BATCHES)})["seen"].ravel()
    print("the loop has ended, and the model lacks batches", np.flatnonzero(counts == 0))
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(main)
