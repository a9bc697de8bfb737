"""Rank 0 scores before a verdict's edit, which rank 1 makes first. After a kill of both, the
restart is refused there, or makes the edit twice.

In the control nobody scores.
Promise: docs/pytorch.md: a verdict's edits are committed with its state
Kind: needless error
"""

import os
import signal

from one_weight import is_wrong, launch

import paceline

import forks
import verdict


def work(job, rank, edited):
    """It dies if it is given the event."""
    with launch(job, f"rank {rank}", rank=rank, workers=2) as script:
        for _ in script.optimizer.epochs("run", 1, {"best": 0}):
            script.train_pass("epoch", 8)
            if rank == 0 and not verdict.CONTROL:
                script.weight.item()
            if rank == 0 and edited:
                forks.wait(edited)
            script.scale(0.5)
            if edited:
                edited.set()
                os.kill(os.getpid(), signal.SIGKILL)


def main():
    settings = {"min_workers": 2, "silent_timeout": 60, "idle_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", **settings) as job:
        edited = forks.mp.Event()
        for each in [forks.start(work, job, rank, edited) for rank in (0, 1)]:
            each.join(60)
            verdict.need(each.exitcode == -signal.SIGKILL, "the first launch has made its edit")
        forks.finish(*[forks.start(work, job, rank, None) for rank in (0, 1)])
        return is_wrong(job, 2)


verdict.conclude(main)
