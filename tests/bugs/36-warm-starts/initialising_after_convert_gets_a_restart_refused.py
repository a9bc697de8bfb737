"""A seeded script calls nn.init.orthogonal_ after convert(), and loads nothing. Its restart with
another number of threads is refused as a lost warm start, since the last bits differ.

The control initialises before convert(). Older versions go on from the job's weights.
Kind: broken promise (an error where it should work)
Needs: an ordinary fault
Promise: A1 and A21 ("Weights with no name are only initial values")
Cause: python/paceline/torch/tables/written.py:_inputs supposes that an initializer goes only by
  PyTorch's CPU generator, version and instruction set.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def initialise(weight, threads):
    torch.set_num_threads(threads)
    torch.nn.init.orthogonal_(weight)


def launch(job, threads):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Embedding(8, 256), torch.nn.Linear(256, 256))
    if not verdict.CONTROL:
        pt.convert(model)
    initialise(model[1].weight, threads)
    if verdict.CONTROL:
        pt.convert(model)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.01), model, worker)
        for ids in optimizer.steps(torch.arange(8).split(4)):
            model(ids).sum().backward()
            optimizer.step()


def main(job, scratch, control):
    launch(job, threads=1)
    try:
        launch(job, threads=2)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
