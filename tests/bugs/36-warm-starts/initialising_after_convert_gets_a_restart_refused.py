"""A seeded script calls nn.init.orthogonal_ after convert(), and loads nothing. With start=, its
restart must not be refused, though it has another number of threads and the last bits differ.

The control initialises before convert(), and needs no start=.
Needs: an ordinary fault
Promise: docs/pytorch.md: a write after convert() needs start=
"""

import torch

import paceline
import paceline.torch as pt

import verdict

START = "" if verdict.CONTROL else "orthogonal"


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
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=0.01), model, worker, start=START
        )
        for ids in optimizer.steps(paceline.Pass("day", 8, 4, fingerprint="ids")):
            model(torch.as_tensor(ids)).sum().backward()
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
