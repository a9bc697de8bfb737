"""A script doubles its batch in the third epoch, and its LambdaLR scales the rate with the batch.
After a crash in that epoch, the unchanged script is refused.

With --top it crashes before that epoch's loop. The control does not crash.
Promise: docs/pytorch.md: "A restarted script finds its place again"
Cause: Driven.count_in() sees a size that no epoch's end has saved, and has_other_formula() calls
the function with this epoch's variables.
Kind: needless error
"""
# Open: needless error.
# Variants: --top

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
    rates = []
    for dies_in in [None] if control else [2, None]:
        try:
            with contextlib.suppress(MemoryError), launch(job) as (weight, optimizer):
                batch = 1
                warm_up = torch.optim.lr_scheduler.LambdaLR(
                    optimizer,
                    lambda step: min(1, (step + 1) / 2) * batch,  # noqa: B023
                )
                for epoch in optimizer.epochs("run", 3):
                    batch = 1 if epoch < 2 else 2
                    if epoch == dies_in and "--top" in sys.argv:
                        raise MemoryError
                    data = paceline.Pass(f"run {epoch}", 4, batch, fingerprint="data")
                    for at, _ in enumerate(optimizer.steps(data, scheduler=warm_up)):
                        if (epoch, at) == (dies_in, 1):
                            raise MemoryError
                        rates.append(optimizer.param_groups[0]["lr"])
                        (-weight.sum()).backward()
                        optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return True
    print(rates)
    return rates != [0.5, *[1] * 8, 2]


verdict.conclude(verdict.on_patient_cluster, main)
