"""A named edit must not reach a rank that is still validating the pass before.

Every rank runs: pass A, validate on rank 0, pass B, save on rank 0, then an edit that resets the
layer for a next task. If rank 1 went on alone, rank 0 would save zeros as the trained model. In the
control rank 0 is as slow after B.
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
        optimizer = pt.Optimizer(
            sgd, model, worker, rank=rank, run="day", reduction="sum", age_aware=False
        )
        for epoch in optimizer.epochs("run", 2):
            name = "AB"[epoch]
            for _ in optimizer.steps(paceline.Pass(name, 50, batch=1, fingerprint=name)):
                time.sleep(0.01)
                (-model.weight.sum()).backward()  # The weight counts the batches.
                optimizer.step()
            if rank == 0 and name == ("B" if verdict.CONTROL else "A"):
                time.sleep(6)  # It validates.
            if rank == 0:
                saved.value = model.state_dict()["weight"].item()
        with optimizer.editing("reset"):
            model.weight.data.zero_()


def main():
    saved = forks.mp.Value("d", -1)
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        forks.finish(*[forks.start(work, job, rank, saved) for rank in (0, 1)])
    print(f"rank 0 has saved the weight {saved.value} before its edit, after 100 batches")
    return round(saved.value) != 100


verdict.conclude(main)
