"""A script in epochs() runs out of memory, and is launched again with half the batch size. It sizes
its decay by the steps, as the manual says. The job gives it the old count of steps, so the schedule
jumps back, the rate rises, and it never comes to its end. There is no error, though one that was
saved for another number of workers is refused. With --accumulate, that is what changes.

The control loops over range(), where the schedule is placed rightly.
Promise: docs/pytorch.md: the loop puts the scheduler "at the batches trained, divided by
`accumulate` and `workers`", and "A restarted script finds its place again"
Cause: Driven.count_for() compares only `workers`.
Kind: wrong answer
"""
# Variants: --accumulate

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


def main(job, scratch, control):
    for size in 4, 2:
        batch, accumulate = (1, size) if "--accumulate" in sys.argv else (size, 1)
        rates = []
        try:
            with contextlib.suppress(MemoryError), launch(job) as (weight, optimizer):
                decay = torch.optim.lr_scheduler.LambdaLR(
                    optimizer, lambda i, n=16 / size: 1 - i / n
                )
                for epoch in range(4) if control else optimizer.epochs("run", 4):
                    if (size, epoch) == (4, 3):
                        raise MemoryError
                    data = paceline.Pass(f"run {epoch}", 4, batch, fingerprint="data")
                    for _ in optimizer.steps(data, scheduler=decay, accumulate=accumulate):
                        rates.append(optimizer.param_groups[0]["lr"])
                        (-weight.sum()).backward()
                        optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return control
        print(f"steps of {size}: {rates}")
    return (rates[0], rates[-1]) != (0.25, 0.125)


verdict.conclude(verdict.on_patient_cluster, main)
