"""A restart trains a loop over a generator again, on top of the edit that has followed it.

With --control the worker is not killed.
Kind: wrong answer
Needs: ordinary fault
Promise: A1 (docs/pytorch.md, first lines): one process's result "through kills".
Cause: python/paceline/torch/loop/sizes.py:begins_afresh cannot tell whether a generator leaves
  batches to a later loop, which would be lost if the restart passed over this one.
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
    torch.nn.init.zeros_(model.weight)
    try:
        with paceline.connect(job, "trainer") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for epoch in optimizer.epochs("run", 2):
                for _ in optimizer.steps(it for it in range(8)):
                    (-model.weight.sum()).backward()
                    optimizer.step()
                with optimizer.editing(f"decay {epoch}"):
                    model.weight.data.mul_(0.5)
                if dies and epoch == 1:  # While it validates.
                    os.kill(os.getpid(), signal.SIGKILL)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main():
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, not verdict.CONTROL, refused).join()
        forks.finish(forks.start(launch, job, False, refused))
        got = paceline.observe(job).read({"weight": None})["weight"].item()
    print("PyTorch: 6.0; the job:", got)
    return got != 6 or refused.is_set()


verdict.conclude(main)
