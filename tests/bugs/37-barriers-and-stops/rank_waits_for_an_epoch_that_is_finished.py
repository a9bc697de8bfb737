"""A rank that stalls for a moment at the last epoch's end, while rank 0 restarts, must not wait for
rank 0 once the run is finished.

Three ranks have their own batches. Rank 2 is paused in validation. Rank 0 is killed, and its
restart ends in validation. Rank 2 wakes, and rank 0's next launch finishes the epoch.
"""

import os
import signal
import time

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict

IN_VALIDATION, MAY_LEAVE, MAY_SAVE = range(3)


def until(flags, at):
    while not flags[at]:
        time.sleep(0.02)


class SlowState:
    """Stands for a large state. Of its two saves after validation, the second is slow."""

    def __init__(self, flags):
        self.flags, self.calls = flags, 0

    def state_dict(self):
        self.calls += self.flags[IN_VALIDATION]
        if self.calls > 1:
            until(self.flags, MAY_SAVE)
        return {}

    def load_state_dict(self, _):
        pass


def work(job, rank, flags, fails=False):
    model = torch.nn.Linear(1, 1)
    with paceline.connect(job, f"rank{rank}") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank, workers=3
        )
        for _ in optimizer.epochs("run", 1, {"slow": SlowState(flags)}):
            for _ in optimizer.steps(Rows(range(3))):
                optimizer.backward(model.weight.sum(), 1)
                optimizer.step()
            flags[IN_VALIDATION] = 1
            if fails:
                raise SystemExit
            until(flags, MAY_LEAVE)


def main():
    flags = [forks.mp.RawArray("i", it) for it in ([0, 1, 0], [0, 0, 0], [0, 1, 1], [0, 1, 1])]
    with paceline.local_cluster(1, replicas=1, min_workers=3) as job:
        ranks = [forks.start(work, job, rank, flags[rank]) for rank in range(3)]
        for rank in range(3):
            until(flags[rank], IN_VALIDATION)
        time.sleep(1)
        if not verdict.CONTROL:
            os.kill(ranks[2].pid, signal.SIGSTOP)
        flags[1][MAY_LEAVE] = 1
        time.sleep(1)
        ranks[0].kill()
        forks.finish(forks.start(work, job, 0, flags[3], True))
        if not verdict.CONTROL:
            os.kill(ranks[2].pid, signal.SIGCONT)
        time.sleep(2)
        flags[1][MAY_SAVE] = 1
        time.sleep(1)
        ranks[0] = forks.start(work, job, 0, flags[3])
        forks.finish(*ranks[:2])
        ranks[2].join(30)
        print("ranks 0 and 1 have ended well. 30 s later, rank 2's exit code is", ranks[2].exitcode)
        return ranks[2].is_alive()


verdict.conclude(main)
