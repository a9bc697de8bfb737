"""A daily script passes its finished pretraining in epochs(), clamps in editing(repeatable=True),
and trains the day's own batches. From the second day on, the clamp is discarded with no error.
0.8.0 ran the script rightly. A refusal passes if it has changed nothing.

The control has no epochs() above the clamp.
Promise: docs/pytorch.md of 0.8.0: repeatable edits are always written
Cause: the end of epochs() was a unique place, and own batches after it were taken for a restart's.
Kind: lost data (an edit), in silence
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
    for day in range(3):
        with launch(job) as (weight, optimizer):
            for epoch in [] if control else optimizer.epochs("pre", 1):
                train(weight, optimizer, f"pre {epoch}")
            with optimizer.editing(repeatable=True):
                weight.data.clamp_(max=0.5)
            before = weight.item()
            try:
                for _ in optimizer.steps([day]):
                    (-weight.sum()).backward()
                    optimizer.step()
            except paceline.InvalidArgument as error:
                print("refused:", error)
                optimizer.refresh()
                return control or not day or weight.item() != before
            got = weight.item()
    print(got)
    return got != 1.5


verdict.conclude(verdict.on_patient_cluster, main)
