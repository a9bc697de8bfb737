"""After a rollback, a loop with cursors goes to its own first batch, past the checkpoint's cursor.

Two ranks in lockstep leave a loop by `break` after ten batches, as at the end of a warm-up, and
begin another over the rest. Every step pushes its cursor. The checkpoint was taken during the tenth
step, so its cursor is 9. After a rollback to it, rank 0's second loop raises no RolledBack, and
begins again at batch 10. Batch 9 is not in the model, and the cursor moves past it. With --control
the checkpoint is one step older, so the loop raises, and the script goes on from worker.cursor.

Kind: data left out in silence
Needs: a rollback to a checkpoint that was taken just before a `break`
Promise: docs/checkpoints.md (O17): a loop with cursors "Raises `RolledBack` if it cannot return to
  the checkpoint's cursor".
Cause: python/paceline/_rewind.py, Rewinder.__init__, pairs its first batch with the position that
  is saved as the loop is made, though the last loop's steps may still be pending.
"""

import numpy as np

import paceline

from verdict import CONTROL, conclude

BATCHES, WARM_UP = 20, 10
PATIENT = {"silent_timeout": 120, "idle_timeout": 120, "stuck_timeout": 120}


def push(step, batch):
    return step.push({"seen": ([batch], [1])}, cursor=b"%d" % (batch + 1))


def train(job, worker, other):
    for step, batch in worker.steps(range(BATCHES)):
        if batch == WARM_UP - (2 if CONTROL else 1):
            paceline.checkpoint(f"{job}/saved", job)
        push(step, batch)
        if batch == WARM_UP - 1:
            break
        other.begin().push()
    rest = worker.steps(range(WARM_UP, BATCHES))
    other.begin().push()  # Rank 1 is a little slower with its tenth step.
    other.close()
    try:
        for step, batch in rest:
            push(step, batch).wait(120)
            if batch == 15 and not worker.rolled_back_at:
                paceline.restore(f"{job}/saved", job, replace=True)
                worker.tables()  # The worker has heard of it.
    except paceline.RolledBack:
        print("RolledBack was raised, with the cursor", worker.cursor)
        for step, batch in worker.steps(range(int(worker.cursor), BATCHES)):
            push(step, batch)


def main():
    with paceline.local_cluster(1, mode="lockstep", **PATIENT) as job:
        with paceline.connect(job, "w0") as worker, paceline.connect(job, "w1") as other:
            worker.sparse("seen", 1)
            train(job, worker, other)
        counts = paceline.observe(job).read({"seen": np.arange(BATCHES)})["seen"].ravel()
    print("the loop has ended, and the model lacks batches", np.flatnonzero(counts == 0))
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(main)
