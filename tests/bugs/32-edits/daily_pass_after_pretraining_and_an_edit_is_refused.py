"""A daily script pretrains once in epochs("pretrain"), makes editing("reset the head") once, and
then trains today's pass. From the second day on it is refused for good, though its edit is not at
its top. 0.8.0 runs it rightly.

The control pretrains on a plain pass.
Promise: a script that follows 0.8.0's manual keeps working. The upgrade step is only for a named
edit at a script's top.
Cause: "end of epochs NAME" counts as a place that is not unique.
Kind: needless error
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
    for day in 0, 1, 1:  # The second try is refused too.
        try:
            with launch(job) as (weight, optimizer):
                for epoch in range(1) if control else optimizer.epochs("pretrain", 1):
                    train(weight, optimizer, f"pretrain {epoch}")
                with optimizer.editing("reset the head"):
                    weight.data.clamp_(max=10)
                train(weight, optimizer, f"day {day}")
                got = weight.item()
        except paceline.InvalidArgument as error:
            print("refused:", error)
    print(f"expected: 3; the job: {got}")
    return got != 3


verdict.conclude(verdict.on_patient_cluster, main)
