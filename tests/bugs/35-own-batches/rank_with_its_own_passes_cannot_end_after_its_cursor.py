"""Two ranks each train two passes of their own, then their own batches with a cursor. Both crash
after their last step. Rank 0's restart calls skip() for all batches before its cursor, and is
refused at close(), though it has validated nothing.

With --control the passes are shared.
Kind: needless error
Needs: an ordinary fault
Promise: docs/pytorch.md: one process's result through kills. 0.8.0 runs it.
Cause: The run's latest pass is rank 1's, which rank 0 never comes to, so _lacks_a_pass.
"""

# Open: the job does not record whose pass the latest is.
import contextlib
from itertools import zip_longest

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, rank, control, crashes):
    """It yields after each loop, so that the ranks take turns."""
    with contextlib.suppress(MemoryError), paceline.connect(job, f"w{rank}") as worker:
        model = torch.nn.ParameterList([torch.zeros(1)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker, rank=rank)
        done = int(worker.cursor or 0)
        for epoch in range(2):
            name = f"{epoch}" if control else f"{epoch} of {rank}"
            for _ in optimizer.steps(paceline.Pass(name, 2, 1, fingerprint="data")):
                (-model[0].sum()).backward()
                optimizer.step()
            yield
        for at in optimizer.steps(range(3)):
            if at < done:
                optimizer.skip()
                continue
            (-model[0].sum()).backward()
            optimizer.step(cursor=b"%d" % (at + 1))
        if crashes:
            raise MemoryError


def main():
    with paceline.local_cluster(1, replicas=1, mode="async") as job:
        list(zip_longest(*(launch(job, it, verdict.CONTROL, crashes=True) for it in (0, 1))))
        try:
            list(launch(job, 0, verdict.CONTROL, crashes=False))
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return True
    return False


verdict.conclude(main)
