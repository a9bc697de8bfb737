"""If rank 0 begins to validate for all in a loop of steps(), it must be refused at once, and the
ranks must not wait for each other at the epoch's end.

It then validates over the batches themselves, as the control does. With --edit a named edit
follows.
"""
# Variants: --edit

import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def work(job, rank):
    model, state = torch.nn.Linear(1, 1), {"loss": None}
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=0.1), model, worker, rank=rank
        )
        for epoch in optimizer.epochs("run", 3, state):
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 8, batch=1)):
                model(torch.ones(1)).square().sum().backward()
                optimizer.step()
            if rank == 0:
                held_out = [torch.ones(1)] * 5
                if not verdict.CONTROL:
                    with contextlib.suppress(paceline.InvalidArgument):
                        next(optimizer.steps(held_out))
                        sys.exit("that loop was not refused")
                state["loss"] = sum(model(x).square().item() for x in held_out)
            if "--edit" in sys.argv:
                with optimizer.editing(f"decay {epoch}"):
                    model.weight.data.mul_(0.5)


def main():
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        ranks = [forks.start(work, job, rank) for rank in (0, 1)]
        for each in ranks:
            each.join(60)
        print(
            "exit codes, with None for a rank that still waits:",
            codes := [it.exitcode for it in ranks],
        )
        for each in ranks:
            each.kill()
    return codes != [0, 0]


verdict.conclude(main)
