"""In epochs(), a script with no edit takes five batches from a TensorDataset of 40 columns, which
has 48 MB. Each loop first spends many seconds, and twenty times that memory, on hashes.

With --control the loop is outside epochs().
Kind: stall
Needs: plain use
Promise: CHANGELOG.md: the cost is "a SHA-256 of each row", and large data is left unhashed.
Cause: digests._rows_of keeps a hash for each cell, and the budget counted only rows and bytes. So
  a million rows of 64 float columns, or 256 of bytes, were within it.
"""

import resource
import time
from itertools import islice

import torch
from torch.utils.data import DataLoader, TensorDataset

import paceline
import paceline.torch as pt

import verdict


def peak():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


def main(job, scratch, control):
    loader = DataLoader(TensorDataset(*torch.rand(40, 300_000)), 256, shuffle=True)
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(1)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        before, began = peak(), time.monotonic()
        for _ in range(1) if control else optimizer.epochs("run", 1):
            for _ in islice(optimizer.steps(loader), 5):
                model[0].sum().backward()
                optimizer.step()
    print(f"five steps took {time.monotonic() - began:.1f} s and {peak() - before} MB more")
    return peak() - before > 500


verdict.conclude(verdict.on_patient_cluster, main)
