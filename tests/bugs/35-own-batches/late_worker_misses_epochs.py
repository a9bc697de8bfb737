"""A worker with its own batches that comes late to epochs() finds them finished, and ends well with
none of its data trained.

Both workers have rank= and workers=2, on a job with default settings. Rank 1 starts three seconds
late. With --no-rank the workers have no ranks, the job has min_workers=2, and both connect at once,
but one loads its data for three seconds.
Kind: lost data
Needs: plain use
Promise: A1 ("through kills, late workers") and A8 (docs/pytorch.md, Porting a script: the first
  loop over own batches waits for the ranks)
Cause: python/paceline/torch/state/epochs.py:Epochs.await_ranks waits for min(workers, $WORLD_SIZE
  or min_workers), so workers= can only lower the number, and it waits for nobody if the rank is
  None. Attendance.missing ignores a rank that has never entered.
"""
# Variants: --no-rank

import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

NO_RANK = "--no-rank" in sys.argv


def work(job, me, first_is_done, refused):
    def be_late():
        if me == 1 and not verdict.CONTROL:
            time.sleep(3)
            first_is_done.wait(7)  # For a busy machine.

    if not NO_RANK:
        be_late()
    model = pt.convert(nn.Embedding(2, 1))
    nn.init.zeros_(model.weight)
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    options = {
        "rank": None if NO_RANK else me,
        "workers": 2,
        "reduction": "sum",
        "age_aware": False,
    }
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(sgd, model, worker, **options)
            if NO_RANK:
                be_late()
            for epoch in optimizer.epochs("run", 3):
                if verdict.CONTROL and not epoch:
                    time.sleep(2)  # So that neither is late.
                for ids in optimizer.steps([torch.tensor([me])] * 10):
                    (-model(ids).sum()).backward()  # A row counts its worker's batches.
                    optimizer.step()
    except (ValueError, paceline.Unavailable) as error:
        print("refused:", error)
        refused.set()
    first_is_done.set()


def main():
    first_is_done, refused = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, min_workers=2 if NO_RANK else 1) as job:
        forks.finish(*[forks.start(work, job, me, first_is_done, refused) for me in (0, 1)])
        if refused.is_set():
            return False
        with paceline.observe(job) as observer:
            trained = observer.read({"weight": [0, 1]})["weight"].flatten().round().tolist()
    print("batches trained, of 30 for each worker:", trained)
    return trained != [30, 30]


verdict.conclude(main)
