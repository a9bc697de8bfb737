"""A warm-up epochs() trains the first steps of a pass, and the main epochs() go on with that pass.
One worker is paused, and taken for dead, at the top of the warm-up's epoch. When it wakes, the
other has finished all, and it is refused.

The control has no pause.
Promise: docs/pytorch.md: what is finished under a name is skipped
Kind: needless error
"""

import os
import signal

from one_weight import a_pass, launch

import paceline

import forks
import verdict


def work(job, at_top):
    with launch(job) as script:
        for phase, epochs, limit in ("warm-up", 1, 2), ("main", 2, None):
            for epoch in script.optimizer.epochs(phase, epochs):
                if at_top and limit:
                    at_top.set()
                    os.kill(os.getpid(), signal.SIGSTOP)
                for _ in script.optimizer.steps(a_pass(f"epoch {epoch}", 8), limit=limit):
                    script.step()


def main():
    at_top = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, silent_timeout=2, idle_timeout=4) as job:
        slow = forks.start(work, job, None if verdict.CONTROL else at_top)
        if not verdict.CONTROL:
            forks.wait(at_top)
        forks.finish(forks.start(work, job, None))
        os.kill(slow.pid, signal.SIGCONT)
        slow.join(100)
    return slow.exitcode != 0


verdict.conclude(main)
