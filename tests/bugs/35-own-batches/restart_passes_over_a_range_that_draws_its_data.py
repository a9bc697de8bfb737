"""An epoch has three loops over range(2), with an edit after each. Their bodies draw from one
iterator. A restart after the second edit trains the first two items again, and never the last two.

With --control steps() is given the batches.
Kind: lost data
Needs: an ordinary fault
Promise: docs/pytorch.md: one process's result, through kills
Cause: a range is the same in each launch, so a restart passes over its loop without running the
  body, and the iterator stays where it was.
"""

# Open: lost data.
import contextlib
from itertools import islice

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, control, crashes):
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            items = iter(range(6))
            for part in range(3):
                for given in optimizer.steps(islice(items, 2) if control else range(2)):
                    (-model[0][given if control else next(items)]).backward()
                    optimizer.step()
                with optimizer.editing(f"clamp {epoch} {part}"):
                    model[0].data.clamp_(max=9)
                if crashes and part == 1:
                    raise KeyboardInterrupt


def main(job, scratch, control):
    launch(job, control, crashes=True)
    launch(job, control, crashes=False)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return 0 in counts


verdict.conclude(verdict.on_patient_cluster, main)
