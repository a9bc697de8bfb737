"""A progress bar around rank 0's steps() must not change what its batches weigh.

Two ranks in lockstep have equal batches of 256. Rank 0's targets are 0 and rank 1's are 1. One
process on the joined batches learns 0.5. If rank 0's counted as one example, it would be 0.996.
"""

import io

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset
from tqdm import tqdm

import paceline
import paceline.torch as pt

import forks
import verdict


def make():
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    return model, torch.optim.SGD(model.parameters(), lr=0.2)


def loader_of(rank):
    return DataLoader(TensorDataset(torch.ones(5120, 1), torch.full((5120, 1), float(rank))), 256)


def work(job, rank, results):
    model, sgd = make()
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank, workers=2)
        batches = optimizer.steps(loader_of(rank))
        if rank == 0 and not verdict.CONTROL:
            batches = tqdm(batches, file=io.StringIO())
        for x, y in batches:
            nn.functional.mse_loss(model(x), y).backward()
            optimizer.step()
        results.put(model.weight.item())


def main():
    results = forks.mp.Queue()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(work, job, rank, results) for rank in (0, 1)])
    got = [results.get(), results.get()]
    model, sgd = make()
    for a, b in zip(loader_of(0), loader_of(1), strict=False):
        sgd.zero_grad()
        nn.functional.mse_loss(model(torch.cat([a[0], b[0]])), torch.cat([a[1], b[1]])).backward()
        sgd.step()
    print(f"one process: {model.weight.item():.4f}; the job: {got}")
    return abs(got[0] - model.weight.item()) > 1e-3


verdict.conclude(main)
