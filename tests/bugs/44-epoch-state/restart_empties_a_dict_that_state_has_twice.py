"""A value of the state of epochs() has one record at two places, {"runs": [run], "current": run}.
A restart empties each dict within that record, and the next epoch's end saves the loss.

The control is not restarted.
Promise: docs/pytorch.md: "At each epoch's end and each edit, the job saves `state`"
Cause: Nested.put_into() comes to the container twice. The second time `new` has the script's own
there, so _fill() does own.clear() and own.update(own).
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
    for count in [4] if control else [2, 4]:
        run = {"scores": {}}
        state = {"log": {"runs": [run], "current": run}}
        with launch(job) as (weight, optimizer):
            for epoch in optimizer.epochs("run", count, state):
                train(weight, optimizer, f"run {epoch}")
                state["log"]["current"]["scores"][epoch] = weight.item()
    print(state)
    return state["log"]["current"]["scores"] != {0: 1, 1: 2, 2: 3, 3: 4}


verdict.conclude(verdict.on_patient_cluster, main)
