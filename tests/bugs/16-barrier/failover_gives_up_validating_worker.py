"""A worker loses a step (here to `paceline evict`), goes on, and validates for 16 s in `paused()`
before it comes to a barrier. The barrier waits for it, since it has not hung. But if the
coordinator is replaced meanwhile, it is given up after `idle_timeout`, and the other worker passes
without it. With --control the coordinator stays."""

import os
import signal
import tempfile
from pathlib import Path

import paceline

from rig import CLI, sh
from verdict import CONTROL, conclude


def main():
    job = Path(tempfile.mkdtemp()) / "job"
    sh(f"{CLI} up --job {job} --shards 1")
    quick, slow = paceline.connect(job, name="quick"), paceline.connect(job, name="slow")
    for worker in (quick, slow):
        worker.barrier("epoch", 0)
    step = slow.begin()
    sh(f"{CLI} evict slow --job {job}")
    slow.dense("t", 1)  # The answer tells it of its death.
    step.push()
    with slow.paused():
        if not CONTROL:
            nodes = paceline.status(job)["nodes"]
            name = next(n["name"] for n in nodes if n["role"] == "coordinator" and n["leader"])
            os.kill(int((job / "run" / f"{name}.pid").read_text().split()[0]), signal.SIGKILL)
        try:
            quick.barrier("epoch", 1, timeout=15)
        except paceline.Unavailable:
            print("the barrier waits for the worker that validates")
            return False
    print("the barrier was passed while a connected worker was still validating")
    return True


if __name__ == "__main__":
    conclude(main)
