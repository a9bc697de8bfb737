"""An epoch leaves a pass of 10 by `break` after its fourth batch. The script dies after two, and
its restart trains four more, so the epoch has six with no error.

The control's pass has only the four items.
Kind: wrong answer
Promise: docs/pytorch.md: the result of one process, through kills
Cause: the script counts the batches of this launch, while the pass goes on where the job is.
"""
# Open: a loop is not told why the script leaves it, nor what the script counts.

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


def script(worker, items, dies_at, trained):
    model = torch.nn.Linear(1, 1)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for epoch in optimizer.epochs("day", 1):
        data = paceline.Pass(f"epoch {epoch}", items, 1, fingerprint="data")
        for count, (item,) in enumerate(optimizer.steps(data), 1):
            if item == dies_at:
                raise MemoryError
            model.weight.sum().backward()
            optimizer.step()
            trained.append(int(item))
            if count == 4:
                break


def main(job, _, control):
    trained = []
    for dies_at in 2, None:
        with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
            script(worker, 4 if control else 10, dies_at, trained)
    print("trained:", trained)
    return trained != [0, 1, 2, 3]


verdict.conclude(verdict.on_patient_cluster, main)
