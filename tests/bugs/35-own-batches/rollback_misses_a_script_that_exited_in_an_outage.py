"""A rollback must know of a script's own batches, though it ended by sys.exit(0) amid a restart.

A script trains a list after a checkpoint, and all is saved. It calls sys.exit(0) in its `with`
block while the job is down for over 10 s. A later `restore --replace` must be refused. With
--control it ends once the job is back.

Kind: lost data
Needs: an ordinary fault, and a rollback
Promise: docs/checkpoints.md (Rolling back): a rollback that would undo the own batches of a worker
  that has ended is refused while others run, unless --undo-ended is given
"""

import contextlib
import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import sys, paceline
worker = paceline.connect(sys.argv[1], "w")
for step, key in worker.steps(range(5)):
    step.push({"seen": ([key], [1])})
print(flush=True)
sys.stdin.read()
with worker:
    sys.exit(0)
"""


def main(job, folder, control):
    def cli(*words):
        subprocess.run(["paceline", *words, "--job", job], check=True, stdout=subprocess.DEVNULL)

    with paceline.connect(job, "other") as other:
        other.sparse("seen", 1)
    paceline.checkpoint(folder / "before", job)
    command = [sys.executable, "-c", SCRIPT, job]
    script = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    verdict.need(script.stdout.readline(), "the script trains")
    cli("down")
    if control:
        cli("up")
    script.stdin.close()
    if not control:
        with contextlib.suppress(subprocess.TimeoutExpired):
            script.wait(30)
        cli("up")
    verdict.need(script.wait(120) == 0, "the script ends well")

    other = paceline.connect(job, "other")
    other.begin().push({"seen": ([9], [1])}).wait(120)
    try:
        print(paceline.restore(folder / "before", job, replace=True))
    except paceline.Error as error:
        print("refused:", error)
        verdict.need("--undo-ended" in str(error), error)
        return False
    return not paceline.observe(job).read({"seen": range(5)})["seen"].any()


verdict.conclude(verdict.on_patient_cluster, main)
