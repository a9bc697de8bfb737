"""A worker with its own batches that comes late to epochs() must not find them finished.

Both workers have rank= and workers=2, on a job with default settings. Rank 1 starts three seconds
late. With --no-rank they have no ranks, which is refused.
"""
# Variants: --no-rank

import sys
import time

import torch
from own_rows import Rows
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
    model = pt.convert(nn.Embedding(2, 1, _weight=torch.zeros(2, 1)))
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    options = {
        "rank": None if NO_RANK else me,
        "workers": 2,
        "reduction": "sum",
        "age_aware": False,
    }
    try:
        with paceline.connect(job, f"w{me}") as worker:
            optimizer = pt.Optimizer(sgd, model, worker, **options)
            if NO_RANK:
                be_late()
            for epoch in optimizer.epochs("run", 3):
                if verdict.CONTROL and not epoch:
                    time.sleep(2)  # So that neither is late.
                for ids in optimizer.steps(Rows([torch.tensor([me])] * 10)):
                    optimizer.backward(-model(ids).sum(), 1)  # A row counts its batches.
                    optimizer.step()
    except (ValueError, paceline.Unavailable) as error:
        print("refused:", error)
        verdict.need("rank=" in str(error), "the refusal names what to write")
        refused.set()
    first_is_done.set()


def main():
    first_is_done, refused = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, min_workers=2 if NO_RANK else 1) as job:
        forks.finish(*[forks.start(work, job, me, first_is_done, refused) for me in (0, 1)])
        if refused.is_set():
            return not NO_RANK
        with paceline.observe(job) as observer:
            trained = observer.read({"weight": [0, 1]})["weight"].flatten().round().tolist()
    print("batches trained, of 30 for each worker:", trained)
    return trained != [30, 30]


verdict.conclude(main)
