"""If rank 0 validates for all in a loop that calls skip(), and the epochs train on a Pass, the two
live ranks wait for each other at the first epoch's end.

Rank 0 waits for rank 1 "to come back", which has a limit of 30 minutes. With --edit a named edit
follows the validation, and rank 1 is refused ("other workers have begun the next loop"). The
control validates over the batches themselves.
Kind: hang
Needs: plain use
Promise: A45, A46 and A51 (docs/pytorch.md, rule 1: skip() "in a loop that only scores"; rule 6:
  "rank 0 may validate for all")
Cause: python/paceline/torch/state/epochs.py:Epochs.await_ranks sets _owners for any loop over own
  batches, even one that only scores. So in Epochs.meet rank 0 needs rank 1's attendance, which rank
  1 never records. Progress.begin_loop also closes the gap to edits.
"""
# Variants: --edit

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
                held_out, loss = [torch.ones(1)] * 5, 0
                for x in held_out if verdict.CONTROL else optimizer.steps(held_out):
                    loss += model(x).square().item()
                    if not verdict.CONTROL:
                        optimizer.skip()
                state["loss"] = loss
            if "--edit" in sys.argv:
                with optimizer.editing(f"decay {epoch}"):
                    model.weight.data.mul_(0.5)


def main():
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        ranks = [forks.start(work, job, rank) for rank in (0, 1)]
        for each in ranks:
            each.join(20)
        print(
            "exit codes, with None for a rank that still waits:",
            codes := [it.exitcode for it in ranks],
        )
        for each in ranks:
            each.kill()
    return None in codes


verdict.conclude(main)
