"""A worker whose loop has ended, but which has yet to close, loses its batches to a rollback.

Worker `a` trains its ten batches, and waits at a barrier for the slower `b`. The operator rolls
back. As `a` is still connected, the command neither refuses nor lists it. `b` goes back and trains
its own batches again, the barrier opens, and both close with no error. The model has none of `a`'s
data. In the control `a` has closed by then, and the rollback is refused.

Kind: data left out in silence
Needs: plain use: one rollback while ranks with their own batches end unevenly
Promise: docs/checkpoints.md "A worker that has ended cannot go back. If the rollback would undo
  steps over such a worker's own batches while others still run, it is refused"; CHANGELOG "After a
  rollback, `worker.steps()` raises `RolledBack` if it cannot get the undone batches as they were".
  This case falls between the two. The PyTorch adapter's close() does raise.
Cause: EndedWorkers in src/core/protocol/ledger/restore.cc counts on a connected worker to go back
  or to raise. But BatchLoop._begin in python/paceline/_batch_loop.py closes its account at the
  loop's end, and nothing in barrier() or close() looks at the position again.
"""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import paceline

import rig
import verdict


def quick_rank(job, has_trained):
    """Returns whether it was told of the rollback."""
    try:
        with paceline.connect(job, name="a") as a:
            table = a.dense("t", size=2)
            for step, _ in a.steps(range(10)):
                step.push({table: [1.0, 0.0]})
            if not verdict.CONTROL:
                has_trained.set()
                a.barrier("end", 1)
    except paceline.RolledBack:
        return True
    has_trained.set()
    return False


def main(job, folder, control):
    has_trained, done = threading.Event(), None
    command = [rig.CLI, "restore", folder / "early", "--replace", "--json", "--job", job]
    with paceline.connect(job, name="b") as b:
        table = b.dense("t", size=2)
        b.barrier("end", 0)
        paceline.checkpoint(folder / "early", job)
        a_was_told = ThreadPoolExecutor().submit(quick_rank, job, has_trained)
        with b.paused():
            verdict.need(has_trained.wait(100), "a trains")
        for step, batch in b.steps(range(10)):
            step.push({table: [0.0, 1.0]})
            if batch == 5 and done is None:
                done = subprocess.run(command, capture_output=True, text=True)
        b.barrier("end", 1)
    is_known = a_was_told.result(100) or "ended_workers" in done.stdout
    counts = paceline.observe(job).read({"t": None})["t"]
    print("the rollback:", done.returncode, done.stdout, done.stderr)
    print("the model has these batches of a and b:", counts, "and somebody was told:", is_known)
    return counts[0] != 10 and not is_known


verdict.conclude(verdict.on_patient_cluster, main)
