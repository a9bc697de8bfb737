"""A rollback undoes a finished worker's own batches, if it closed amid a restart.

A worker trains a list after a checkpoint. It is then given up (here by `paceline evict`; a pause
does the same), and its script ends while the job restarts. Its close() returns at once. A later
`restore --replace` is not refused and names nobody, and those batches are never trained again.
With --control it closes once the job is back, and the rollback is refused.

Kind: lost data
Needs: two ordinary faults
Promise: docs/checkpoints.md (Rolling back): a rollback that would undo the own batches of a worker
  that has ended is refused while others run, unless --undo-ended is given
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import paceline

import verdict


def main(job, folder, control):
    def cli(*words):
        subprocess.run(["paceline", *words, "--job", job], check=True, stdout=subprocess.DEVNULL)

    worker = paceline.connect(job, "w")
    worker.sparse("seen", 1)
    paceline.checkpoint(folder / "before", job)
    for step, key in worker.steps(range(5)):
        step.push({"seen": ([key], [1])})
    cli("evict", "w")
    worker.tables()
    cli("down")
    if control:
        cli("up")
        worker.tables()
    closing = ThreadPoolExecutor().submit(worker.close, 120)
    wait([closing], 2)
    if not control:
        cli("up")
    closing.result()
    other = paceline.connect(job, "other")
    other.begin().push({"seen": ([9], [1])}).wait(120)
    try:
        print(paceline.restore(folder / "before", job, replace=True))
    except paceline.Error as error:
        print("refused:", error)
        return False
    return True


verdict.conclude(verdict.on_patient_cluster, main)
