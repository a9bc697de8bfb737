"""Monday's worker trains its own batches and closes. The job is rebuilt from Monday night's
checkpoint, and Tuesday's worker runs. A rollback to Sunday's must be refused. With --control the
job is not rebuilt. With --forward there is one job, which goes back, forward and back.

Promise: docs/checkpoints.md, that such a rollback needs --undo-ended.
"""

# Variants: --forward

import contextlib
import sys

import paceline

from verdict import CONTROL, conclude, in_folder


def step(worker):
    for _ in range(3):
        with contextlib.suppress(paceline.RolledBack, paceline.StepDropped):
            worker.begin().push({"t": [1000]}).wait()
            break


def main(folder):
    sunday, monday, forward = f"{folder}/sunday", f"{folder}/monday", "--forward" in sys.argv
    with paceline.local_cluster(1, replicas=1) as job, paceline.local_cluster(1, replicas=1) as new:
        with paceline.connect(job, "w0") as worker:
            worker.dense("t", 1)
            paceline.checkpoint(sunday, job)
            for it, _ in worker.steps(range(10)):
                it.push({"t": [1]})
        paceline.checkpoint(monday, job)
        if not forward and not CONTROL:
            paceline.restore(monday, job := new)
        worker = paceline.connect(job, "w0" if forward and not CONTROL else "w1")
        step(worker)
        for path in (sunday, monday) if forward else ():
            paceline.restore(path, job, replace=True, undo_ended=True)
            step(worker)
        try:
            report = paceline.restore(sunday, job, replace=True)
        except paceline.Error as error:
            print("refused:", error)
            return "may have ended" not in str(error)
        left = paceline.observe(job).read({"t": None})["t"][0]
        print(
            f"not refused. Of Monday's 10 batches {left} are left. Named:",
            report.get("ended_workers"),
        )
        return True


conclude(in_folder, main)
