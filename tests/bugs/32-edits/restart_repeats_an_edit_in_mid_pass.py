"""A repeatable edit at the top of an epoch is made again by a restart, in the middle of that
epoch's pass, which changes the result.

The script clamps once before each epoch's loop, as TransE normalises its entities. It keeps all six
rules, and is killed in lockstep in mid-pass.
Kind: wrong answer
Needs: ordinary fault
Promise: A1 (docs/pytorch.md, first lines). Edits calls a clamp "harmless to repeat", and says that
  it is always written.
Cause: python/paceline/torch/state/editor.py:Editor.repeatable writes between loops even where the
  job has begun the next loop.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in optimizer.epochs("run", 2):
            with optimizer.editing(repeatable=True):
                model.weight.data.clamp_(max=1)
            for at, _ in enumerate(optimizer.steps(paceline.Pass(f"epoch {epoch}", 10, batch=1))):
                if dies and (epoch, at) == (1, 7):
                    os.kill(os.getpid(), signal.SIGKILL)
                (-model.weight.sum()).backward()
                optimizer.step()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, not verdict.CONTROL).join()
        forks.finish(forks.start(launch, job, False))
        with paceline.observe(job) as observer:
            got = observer.read({"weight": None})["weight"].item()
    print("PyTorch: 11.0; the job:", got)
    return got != 11


verdict.conclude(main)
