"""A worker trains, saves a checkpoint and scores in a loop that pushes nothing. The operator rolls
the job back to that checkpoint, which holds every update. The worker trains on to its end, and then
close() raises RolledBack. It says to start again, which would train all batches twice.

The control has no scoring loop. Older versions close without an error.
Kind: broken promise (an error where it should work)
Needs: a rollback
Promise: Worker.close raises RolledBack if "the model lacks" a loop's batches
Cause: python/paceline/_bookmark.py:Bookmark.note_push moves a loop's end for a push with no update
  and no cursor too.
"""

import subprocess

import paceline

import verdict


def main(job, scratch, control):
    def train(keys):
        for step, key in worker.steps(keys):
            step.push({seen: ([key], [[1]])})

    worker = paceline.connect(job, "trainer")
    seen = worker.sparse("seen", dim=1)
    train([0, 1])
    paceline.checkpoint(scratch / "saved", job)
    for step, key in worker.steps([] if control else [0, 1]):
        step.read({seen: [key]})
        step.push()
    subprocess.run(
        ["paceline", "restore", scratch / "saved", "--job", job, "--replace"], check=True
    )
    train([2, 3])
    rows = paceline.observe(job).read({"seen": [0, 1, 2, 3]})["seen"]
    verdict.need((abs(rows) == 1).all(), "the job has every update once")
    try:
        worker.close()
    except paceline.RolledBack as error:
        print("raised:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
