"""An epoch trains the first batches of a shuffled stream of one-hot rows, makes an edit, and trains
the rest. A restart after the edit begins with other rows, yet passes over them: they are never
trained. With --control each row's one is its item's number plus one, so the rows' sums differ.

Kind: lost data
Needs: an ordinary fault
Promise: docs/pytorch.md: a loop is passed over only for the very same rows.
Cause: torch/loop/digests.py: a row counts only by its sum and by the few columns of _COLUMNS (about
  26 of 2,000). So nearly all one-hot rows, or multi-hot rows with as many ones, are the same row.
"""

import contextlib
from itertools import islice

import torch
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

import verdict

ITEMS = 2000


def parts_of(order, control):
    rows = torch.diag(torch.arange(ITEMS) + 1.0) if control else torch.eye(ITEMS)
    batches = iter(DataLoader(rows[order], 8))
    return islice(batches, 10), batches


def launch(job, control, seed, crashes):
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(ITEMS)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            # The seeds stand for an unseeded shuffle.
            order = torch.randperm(ITEMS, generator=torch.Generator().manual_seed(seed))
            for part, batches in enumerate(parts_of(order, control)):
                for batch in optimizer.steps(batches):
                    (-(batch.sign() @ model[0]).sum()).backward()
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
