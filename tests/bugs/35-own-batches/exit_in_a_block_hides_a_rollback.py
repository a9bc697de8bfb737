"""sys.exit(0) in a worker's block says nothing of a rollback that has undone its own batches.

A script trains a list, and a rollback then undoes that loop. The script ends by sys.exit(0) in its
`with` block: status 0, and the batches are never trained. With --control it comes to the block's
end, which raises RolledBack.

Kind: lost data, in silence
Needs: a rollback
Promise: docs/checkpoints.md (Rolling back): if an ended loop is undone, close() raises RolledBack
Cause: for a good exit, Worker.__exit__ (python/paceline/_worker.py) lacks close()'s
  `require_none_undone`.
"""

import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import sys, paceline
with paceline.connect(sys.argv[1], "w") as worker:
    for step, key in worker.steps(range(5)):
        step.push({"seen": ([key], [1])})
    print(flush=True)
    sys.stdin.read()
    if "--control" not in sys.argv:
        sys.exit(0)
"""


def main(job, folder, control):
    with paceline.connect(job, "other") as other:
        other.sparse("seen", 1)
    paceline.checkpoint(folder / "before", job)
    command = [sys.executable, "-c", SCRIPT, job, *sys.argv[1:]]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    script = subprocess.Popen(command, text=True, **pipes)
    verdict.need(script.stdout.readline(), "the script trains")
    print(paceline.restore(folder / "before", job, replace=True))
    _, errors = script.communicate(timeout=120)
    is_lost = not paceline.observe(job).read({"seen": range(5)})["seen"].any()
    print(f"status {script.returncode}, lost: {is_lost}, standard error: {errors[-400:]!r}")
    return is_lost and script.returncode == 0


verdict.conclude(verdict.on_cluster, main)
