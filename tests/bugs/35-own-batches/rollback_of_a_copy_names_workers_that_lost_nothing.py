"""In a copied local job, a rollback says to start a worker again whose batches it has kept.

Worker `a` trains its ten batches and ends, and only then is the checkpoint taken. The job is copied
as the runbook says, and the copy is rolled back to that checkpoint. The command lists `a` as one
that "must be started again to train their batches", so the operator trains them twice. While others
run, it refuses the rollback for that false reason. The control rolls the original back.

Kind: a wrong answer to the operator
Needs: plain use
Promise: docs/checkpoints.md "If the rollback would undo steps over such a worker's own batches ...
  lists the workers to start again"; docs/runbook.md "Copy a local job"
Cause: is_own in RestoreCheckpoint, src/admin/checkpoint/restore.cc, knows only the job's present
  id, so for a checkpoint from before the copy keeps_through is 0.
"""

import os

import paceline

import rig
import verdict


def main(folder):
    os.chdir(folder)
    rig.sh(f"{rig.CLI} up --job original --shards 1 --replicas 1")
    with paceline.connect("original", name="a") as a:
        table = a.dense("t", size=1)
        for step, _ in a.steps(range(10)):
            step.push({table: [1.0]})
    paceline.checkpoint("saved", "original")
    job = "original" if verdict.CONTROL else "copy"
    rig.sh(f"{rig.CLI} down --job original && cp -a original copy && {rig.CLI} up --job {job}")
    listed = paceline.restore("saved", job, replace=True).get("ended_workers")
    verdict.need(paceline.observe(job).read({"t": None})["t"] == 10, "a's steps are all kept")
    print("to be started again:", listed)
    return bool(listed)


verdict.conclude(verdict.in_folder, main)
