"""A script makes its last clamp in a `finally`. An error in the second epoch's validation leaves
epochs(), and the clamp ends them for good. The restart trains none of the other three epochs, and
ends well with only a log line.

The control makes no clamp after the error.
Promise: docs/pytorch.md: "After a restart it goes on at the epoch that was under way"
Cause: a repeatable edit ended epochs that were left, and an error between loops looks like a break.
Kind: lost data (the rest of the run)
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
    for leaves_in in 1, None:
        with contextlib.suppress(MemoryError), launch(job) as (weight, optimizer):
            try:
                for epoch in optimizer.epochs("run", 5):
                    train(weight, optimizer, f"run {epoch}")
                    if epoch == leaves_in:
                        raise MemoryError  # In the validation.
            finally:
                if not (control and leaves_in):
                    with optimizer.editing(repeatable=True):
                        weight.data.clamp_(-100, 100)
            got = weight.item()
    print(f"five epochs: 5; the job: {got}")
    return got != 5


verdict.conclude(verdict.on_patient_cluster, main)
