"""A daily script trains epochs(f"day {day}") over passes, and then makes editing("decay"), as one
would to load the best weights. From the second day on the job discards that edit with no error.
After a plain pass the same mistake is refused. With --more, the second launch instead raises the
count of the same epochs.

The control puts the day in the edit's name.
Promise: docs/pytorch.md: an edit is refused "if its name has been used at another place"
Cause: Progress.gap() takes "end of epochs NAME" for a place that is not unique, so the edit's
record has no gap, and neither Sequels nor Reruns objects when no loop follows.
Kind: lost data (an edit), in silence
"""
# Variants: --more

import contextlib
import sys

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
    more = "--more" in sys.argv
    try:
        for day in range(2):
            with launch(job) as (weight, optimizer):
                name, count = ("run", 2 + 2 * day) if more else (f"day {day}", 2)
                for epoch in optimizer.epochs(name, count):
                    train(weight, optimizer, f"{name}, {epoch}")
                with optimizer.editing(f"decay {day}" if control else "decay"):
                    weight.data.mul_(0.5)
                got = weight.item()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return control
    print(f"PyTorch: 1.5; the job: {got}")
    return got != 1.5


verdict.conclude(verdict.on_patient_cluster, main)
