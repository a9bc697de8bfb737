"""Batches of a DataLoader with its own batch_sampler, or with --stream over an IterableDataset,
must weigh as the examples that optimizer.backward() gives.

Rank 0 has batches of 8 and rank 1 of 56, as with buckets by length. One process learns 0.875, and
equal weights would give 0.5. The control has the same batches from batch_size=.
"""
# Variants: --stream

import sys

import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

import paceline
import paceline.torch as pt

import forks
import verdict


class Stream(IterableDataset):
    def __init__(self, items):
        self.items = items

    def __iter__(self):
        return iter(self.items)


def loader_of(rank):
    size = (8, 56)[rank]
    data = [(torch.ones(1), torch.full((1,), float(rank)))] * size * 20
    if verdict.CONTROL:
        return DataLoader(data, size)
    if "--stream" in sys.argv:
        return DataLoader(Stream(data), size)
    return DataLoader(data, batch_sampler=torch.arange(len(data)).view(-1, size).tolist())


def make():
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    return model, torch.optim.SGD(model.parameters(), lr=0.2)


def work(job, rank, results):
    model, sgd = make()
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank, workers=2)
        for x, y in optimizer.steps(loader_of(rank)):
            optimizer.backward(nn.functional.mse_loss(model(x), y), len(x))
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
