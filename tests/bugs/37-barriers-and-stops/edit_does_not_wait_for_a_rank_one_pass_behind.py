"""Outside epochs(), a named edit does not wait for a connected rank that is still validating the
pass before, so that rank saves edited weights.

Every rank runs: pass A, validate on rank 0, pass B, save on rank 0, then an edit that resets the
layer for a next task. Rank 1 trains B alone meanwhile and commits the reset. Rank 0 then saves
zeros as the trained model, whose weights are gone. In the control rank 0 is as slow after B.
Kind: wrong answer
Needs: plain use
Promise: A25 and A27 (docs/pytorch.md, Edits: "It waits until the others have ended their loops",
  "Every worker with an Optimizer is waited for")
Cause: python/paceline/torch/state/progress.py:Progress.begin_loop gives each pass a barrier of
  another name (meeting.py:Meeting._barrier), at which a rank that has yet to begin that pass is not
  seen.
"""

import time

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def work(job, rank, saved):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank, reduction="sum", age_aware=False)
        for name in "AB":
            for _ in optimizer.steps(paceline.Pass(name, 50, batch=1, fingerprint=name)):
                time.sleep(0.01)
                (-model.weight.sum()).backward()  # The weight counts the batches.
                optimizer.step()
            if rank == 0 and name == ("B" if verdict.CONTROL else "A"):
                time.sleep(6)  # It validates.
        if rank == 0:
            saved.value = model.state_dict()["weight"].item()
        with optimizer.editing("reset") as is_done:
            print(
                f"rank {rank} enters the edit at {time.monotonic() % 1000:.1f} s: is_done={is_done}"
            )
            model.weight.data.zero_()


def main():
    saved = forks.mp.Value("d", -1)
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        forks.finish(*[forks.start(work, job, rank, saved) for rank in (0, 1)])
    print(f"rank 0 has saved the weight {saved.value} before its edit, after 100 batches")
    return round(saved.value) != 100


verdict.conclude(main)
