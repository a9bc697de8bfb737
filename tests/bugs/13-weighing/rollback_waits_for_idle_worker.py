"""Training in lockstep has ended, and one worker stays connected in a pause, as to evaluate.
The job is rolled back and a new trainer starts. Its first step waits `start_timeout` for the
paused worker. With --control there is no rollback.
"""

import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, in_folder


def step(worker):
    worker.begin().push({"sum": np.ones(1, np.float32)}).wait()


def main(folder):
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep", start_timeout=50) as job,
        paceline.connect(job, name="idle") as idle,
    ):
        idle.dense("sum", 1)
        step(idle)
        paceline.checkpoint(Path(folder) / "saved", job)
        step(idle)
        with idle.paused():
            if not CONTROL:
                paceline.restore(Path(folder) / "saved", job, replace=True)
            began = time.monotonic()
            with paceline.connect(job) as trainer:
                step(trainer)
            seconds = time.monotonic() - began
    print(f"expected: no wait for a paused worker\nseen: the step took {seconds:.1f} s")
    return seconds > 45


if __name__ == "__main__":
    conclude(in_folder, main)
