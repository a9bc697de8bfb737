"""A script goes through all days, each in epochs(). On the second day it is launched with lr=0.01
in place of 1. Passing over yesterday's finished epochs puts 1 back, and today's train at 100 times
the script's rate with no word. With --amid, the launch with the lower rate goes on in unfinished
epochs, as after a divergence. With --clip, that launch adds clip_norm=0.01 instead, which is set to
None.

The control loops over range().
Promise: docs/pytorch.md: "A script that names a rate which is new to the job trains at that"
Cause: Rates.restore() loads lr, paceline_named_lr and clip_norm though no epoch has changed them.
Kind: wrong answer
"""
# Variants: --amid --clip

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
    clips = "--clip" in sys.argv
    is_amid = clips or "--amid" in sys.argv
    for today, options in enumerate([{}, {"clip_norm": 0.01} if clips else {"lr": 0.01}]):
        try:
            with (
                contextlib.suppress(KeyboardInterrupt),
                launch(job, **options) as (weight, optimizer),
            ):
                for day in range(1 if is_amid else today + 1):
                    count = 2 if is_amid else 1
                    for epoch in range(count) if control else optimizer.epochs(f"day {day}", count):
                        if epoch > today:
                            raise KeyboardInterrupt
                        train(weight, optimizer, f"day {day}, {epoch}")
                got = round(weight.item(), 3)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return control
    print(f"expected: 1.01; the job: {got}")
    return got != 1.01


verdict.conclude(verdict.on_patient_cluster, main)
