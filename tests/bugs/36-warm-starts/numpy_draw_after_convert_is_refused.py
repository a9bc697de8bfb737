"""A script seeds PyTorch, and after convert() draws its weights from NumPy with no seed. It is
refused in its first launch, and with start= both that and its restart train.

The control initialises before convert(), and needs no start=.
Needs: an ordinary fault
Promise: docs/pytorch.md: a write after convert() needs start=
"""

import numpy as np
import torch

import paceline
import paceline.torch as pt

import verdict


def initialise(weight):
    weight.data.copy_(torch.from_numpy(np.random.default_rng().normal(size=weight.shape)))


def launch(job, start):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Embedding(8, 256), torch.nn.Linear(256, 256))
    if not verdict.CONTROL:
        pt.convert(model)
    initialise(model[1].weight)
    if verdict.CONTROL:
        pt.convert(model)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=0.01), model, worker, start=start
        )
        for ids in optimizer.steps(paceline.Pass("day", 8, 4, fingerprint="ids")):
            model(torch.as_tensor(ids)).sum().backward()
            optimizer.step()


def main(job, scratch, control):
    if not control:
        try:
            launch(job, "")
            return True
        except paceline.InvalidArgument as error:
            verdict.need("start=NAME" in str(error), str(error))
    try:
        for _ in range(2):
            launch(job, "" if control else "drawn")
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
