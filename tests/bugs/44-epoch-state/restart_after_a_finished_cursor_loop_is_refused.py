"""A script trains two passes, then its own batches with a cursor, and is killed before it saves.
Every restart runs all its loops, and is refused at state_dict() as if it had stopped early.

With --control it is not killed.
Kind: needless error, for good
Promise: docs/pytorch.md, first lines: one process's result "through kills".
Cause: since 56f64e73 only a gradient in a loop over own batches takes SkippedPasses' refusal back,
  and a loop whose cursor is at its end has none.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies, refused):
    model = torch.nn.Linear(1, 1, bias=False)
    try:
        with paceline.connect(job, "trainer") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for name in "ab":
                for _ in optimizer.steps(paceline.Pass(name, 4, 2, fingerprint="data")):
                    model.weight.sum().backward()
                    optimizer.step()
            for at in optimizer.steps(range(int(worker.cursor or 0), 4)):
                model.weight.sum().backward()
                optimizer.step(cursor=str(at + 1).encode())
            if dies:
                os.kill(os.getpid(), signal.SIGKILL)
            model.state_dict()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main():
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, not verdict.CONTROL, refused).join()
        for _ in range(2):
            forks.finish(forks.start(launch, job, False, refused))
    return refused.is_set()


verdict.conclude(main)
