"""A restart whose rows pair the same users and items otherwise is taken for the same data.

An epoch trains two rounds of (user, item) pairs in a shuffled order, with an edit after each. Each
round has each user and item once. A restart after the first edit begins with the other round, and
passes over it, so that is never trained. With --control the pairs are one tensor of two columns.

Kind: lost data
Needs: an ordinary fault
Promise: docs/pytorch.md: a loop is passed over only for the very same rows.
Cause: torch/loop/digests.py sums a TensorDataset's tensors, and a tuple's members, each by itself.
"""

import contextlib

import torch
from torch.utils.data import DataLoader, TensorDataset

import paceline
import paceline.torch as pt

import verdict


def launch(job, control, shifts, crashes):
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(8, 8)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            for part, shift in enumerate(shifts):
                pairs = torch.arange(8), torch.arange(8).roll(shift)
                data = torch.stack(pairs, 1) if control else TensorDataset(*pairs)
                for batch in optimizer.steps(DataLoader(data, 4)):
                    users, items = batch.T if control else batch
                    (-model[0][users, items].sum()).backward()
                    optimizer.step()
                with optimizer.editing(f"clamp {epoch} {part}"):
                    model[0].data.clamp_(max=9)
                if crashes:
                    raise KeyboardInterrupt


def main(job, scratch, control):
    launch(job, control, [1, 2], crashes=True)
    launch(job, control, [2, 1], crashes=False)
    trained = int((paceline.observe(job).read({"0": None})["0"] != 0).sum())
    print(trained, "of 16 pairs were trained")
    return trained < 16


verdict.conclude(verdict.on_patient_cluster, main)
