"""A script doubles its batch in the third epoch, and its LambdaLR scales the rate with the batch.
After a crash in that epoch, the unchanged script must go on.
With --top it crashes before that epoch's loop. The control does not crash.

Promise: a restart goes on at the rates of an unbroken launch
Kind: needless error
"""
# Variants: --top

import sys

import torch
from rated import launch

import paceline

import verdict


def main(job, scratch, control):
    rates = []
    for dies_in in [None] if control else [2, None]:
        try:
            with launch(job) as (weight, optimizer):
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
