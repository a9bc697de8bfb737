"""An epoch shuffles its data and trains it in two halves, with an edit after each. A restart after
the first edit has other rows in its first half, yet passes over it. A quarter is never trained.

Each half is a Subset of a shuffled Subset. With --sampler it is a DataLoader of shuffled tensors
with sampler=range(...), with --concat a Subset of a ConcatDataset of shuffled shards, and with
--dict a DataLoader over a dict from 0, 1, ... to its rows. With --control it is one plain Subset.
Kind: lost data
Needs: an ordinary fault
Promise: docs/pytorch.md: a loop is passed over only for the very same rows.
Cause: torch/loop/digests.py: _of_chosen's last line, and of_source with a sampler, add a digest of
  the positions to one of all the data that ignores its order. Of a dict, _of_data takes only keys.
"""

# Variants: --sampler --concat --dict
import contextlib
import sys

import torch
from torch.utils.data import ConcatDataset, DataLoader, Subset, TensorDataset

import paceline
import paceline.torch as pt

import verdict

ITEMS = 40


def parts_of(order, control):
    data = TensorDataset(torch.arange(ITEMS))
    for half in range(ITEMS // 2), range(ITEMS // 2, ITEMS):
        if control:
            yield DataLoader(Subset(data, order[half].tolist()), 4)
        elif "--sampler" in sys.argv:
            yield DataLoader(TensorDataset(order), 4, sampler=half)
        elif "--concat" in sys.argv:
            yield DataLoader(Subset(ConcatDataset(map(TensorDataset, order.split(5))), half), 4)
        elif "--dict" in sys.argv:
            yield DataLoader(dict(enumerate(data[it] for it in order[half])), 4)
        else:
            yield DataLoader(Subset(Subset(data, order.tolist()), half), 4)


def launch(job, control, seed, crashes):
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(ITEMS)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            # The seeds stand for an unseeded shuffle.
            order = torch.randperm(ITEMS, generator=torch.Generator().manual_seed(seed))
            for part, batches in enumerate(parts_of(order, control)):
                for batch in optimizer.steps(batches):
                    (-model[0][batch[0]].sum()).backward()
                    optimizer.step()
                with optimizer.editing(f"clamp {epoch} {part}"):
                    model[0].data.clamp_(max=9)
                if crashes:
                    raise KeyboardInterrupt


def main(job, scratch, control):
    launch(job, control, 1, crashes=True)
    launch(job, control, 2, crashes=False)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print(counts.count(0), "of", ITEMS, "items were never trained")
    return 0 in counts


verdict.conclude(verdict.on_patient_cluster, main)
