"""A script pretrains, resets a head in editing(repeatable=True), and tunes from the epoch that its
own checkpoint names. After a crash between two passes, the restart goes straight to a new pass, and
the discarded edit is written after all. That wipes two passes with no word.

The control goes through the finished passes again.
Promise: docs/pytorch.md: "If the job has made one there and trained on, a restarted or late
worker's is discarded"
Cause: Sequels.begin() took any new pass for another day's.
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
    first = 0  # As in a checkpoint of the script's own.
    for dies_after in 1, None:
        try:
            with contextlib.suppress(MemoryError), launch(job) as (weight, optimizer):
                train(weight, optimizer, "pretraining")
                with optimizer.editing(repeatable=True):
                    weight.data.zero_()
                for epoch in range(0 if control else first, 3):
                    train(weight, optimizer, f"tuning {epoch}")
                    first = epoch + 1
                    if epoch == dies_after:
                        raise MemoryError
                got = weight.item()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return control
    print(f"one process: 3; restarted: {got}")
    return got != 3


verdict.conclude(verdict.on_patient_cluster, main)
