"""A script in epochs() runs out of memory, and is launched again with half the batch size. It sizes
its decay by the steps, so the job's old count would take the schedule back. It must be refused.
With --accumulate, that is what changes, and with --lambda the decay is a function. The control
keeps its size.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""
# Variants: --accumulate --lambda

import sys

import torch
from rated import is_refused, launch

import paceline

import verdict

IS_LAMBDA = "--lambda" in sys.argv


def script(job, size, dies_in=None):
    batch, accumulate = (1, size) if "--accumulate" in sys.argv else (size, 1)
    rates = []
    with launch(job) as (weight, optimizer):
        if IS_LAMBDA:
            decay = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda at: 1 - at * size / 16)
        else:
            decay = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, total_iters=16 // size)
        for epoch in optimizer.epochs("run", 4):
            if epoch == dies_in:
                raise MemoryError
            data = paceline.Pass(f"run {epoch}", 4, batch, fingerprint="data")
            for _ in optimizer.steps(data, scheduler=decay, accumulate=accumulate):
                rates.append(round(optimizer.param_groups[0]["lr"], 4))
                (-weight.sum()).backward()
                optimizer.step()
    return rates


def main(job, _, control):
    script(job, 4, dies_in=3)
    if not (control or is_refused(job, "function" if IS_LAMBDA else "total_iters", script, 2)):
        return True
    print(rates := script(job, 4))
    return set(rates) != {0.25}


verdict.conclude(verdict.on_patient_cluster, main)
