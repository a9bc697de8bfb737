"""A script has epochs("pretrain"), zeroes its head in editing(repeatable=True), and then has
epochs("tune"), all over passes. It is run again after its close(), as when its export has failed.
The rerun zeroes the head again and skips the finished tuning, so the job loses all of that.

The control has a plain pass in place of the first epochs(), after which the repeat is discarded.
Promise: docs/pytorch.md: "If the job has made one there and trained on, a restarted or late
worker's is discarded". The exceptions are a script's top, files and own batches.
Cause: Progress.gap() takes "end of epochs NAME" for a place that each day's script comes to.
Kind: lost data, in silence
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


@contextlib.contextmanager
def launch(job, lr=1.0, **options):
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        yield model[0], pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)


def train(weight, optimizer, name):
    """One step, which adds the rate to the weight."""
    for _ in optimizer.steps(paceline.Pass(name, 1, 1, fingerprint=name)):
        (-weight.sum()).backward()
        optimizer.step()


def main(job, scratch, control):
    results = []
    for _ in range(2):
        with launch(job) as (weight, optimizer):
            for epoch in range(2) if control else optimizer.epochs("pretrain", 2):
                train(weight, optimizer, f"pretrain {epoch}")
            with optimizer.editing(repeatable=True):
                weight.data.zero_()
            for epoch in optimizer.epochs("tune", 3):
                train(weight, optimizer, f"tune {epoch}")
            results.append(weight.item())
    print("after the run and the rerun:", results)
    return results != [3, 3]


verdict.conclude(verdict.on_patient_cluster, main)
