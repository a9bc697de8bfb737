"""In `epochs()`, a rank with 9 batches beside one with 10 dies at its loop's end with PyTorch's
"Tried to step 10 times", if its `OneCycleLR` is sized by its own loader, as under DDP.

Release 0.8.0 ran this script to its end. In the control both ranks have 10 batches.
Kind: regression, crash
Needs: plain use
Promise: A1, A32; docs/pytorch.md, rule 4 ("Size the schedule as under DDP")
Cause: python/paceline/torch/loop/schedule.py:Schedule.finish steps each rank's own scheduler to the
  longest rank's count, past its end.
"""

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, rank, overrun):
    model = torch.nn.Linear(1, 1, bias=False)
    loader = range(10 if rank == 0 or verdict.CONTROL else 9)
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(
                torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank
            )
            cycle = torch.optim.lr_scheduler.OneCycleLR(
                optimizer, 1, epochs=1, steps_per_epoch=len(loader), cycle_momentum=False
            )
            for _ in optimizer.epochs("run", 1, timeout=20):
                for _ in optimizer.steps(loader, scheduler=cycle):
                    model.weight.sum().backward()
                    optimizer.step()
    except Exception as error:
        print(f"rank {rank}: {error!r}")
        if "Tried to step" in str(error):
            overrun.set()
        if not overrun.is_set():
            raise


def main():
    overrun = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(train, job, rank, overrun) for rank in (0, 1)])
    return overrun.is_set()


verdict.conclude(main)
