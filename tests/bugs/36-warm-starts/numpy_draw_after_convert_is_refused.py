"""A script seeds PyTorch, and after convert() draws its weights from NumPy with no seed. Its
restart is refused as a lost warm start.

The control initialises before convert(). Older versions go on from the job's weights.
Kind: broken promise (an error where it should work)
Needs: an ordinary fault
Promise: A1 and A21 ("Weights with no name are only initial values")
Cause: python/paceline/torch/tables/written.py:_inputs supposes that an initializer goes only by
  PyTorch's CPU generator, version and instruction set.
"""
# Open: a script that copies other pretrained weights makes the same calls.

import numpy as np
import torch

import paceline
import paceline.torch as pt

import verdict


def initialise(weight):
    weight.data.copy_(torch.from_numpy(np.random.default_rng().normal(size=weight.shape)))


def launch(job):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Embedding(8, 256), torch.nn.Linear(256, 256))
    if not verdict.CONTROL:
        pt.convert(model)
    initialise(model[1].weight)
    if verdict.CONTROL:
        pt.convert(model)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.01), model, worker)
        for ids in optimizer.steps(torch.arange(8).split(4)):
            model(ids).sum().backward()
            optimizer.step()


def main(job, scratch, control):
    launch(job)
    try:
        launch(job)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
