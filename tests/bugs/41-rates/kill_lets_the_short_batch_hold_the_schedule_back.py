"""A worker is killed near the end of a pass whose last batch is short, and is started again at
once. While the dead one's batch is still held, it trains the short one. The held batch then gets
the rate of the step before once more, and the schedule's last rate is never used.

The control has no short batch.
Promise: docs/pytorch.md: before each step, the loop puts the scheduler "at the batches trained"
Cause: Schedule.begin_step() floors pass_progress().trained, which counts a short batch as a
fraction.
Kind: wrong answer (small)
"""

import os

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, dies):
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, 1), model, worker)
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.1)
        data = paceline.Pass("day", 6 if verdict.CONTROL else 5, 2, fingerprint="day")
        for count, _ in enumerate(optimizer.steps(data, scheduler=decay)):
            (-model[0].sum()).backward()
            if dies and count == 1:
                os.kill(os.getpid(), 9)
            optimizer.step()
        return round(model[0].item(), 3)


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(script, job, True).join()
        got = script(job, False)
    print(f"PyTorch: 1.11; the job: {got}")
    return got != 1.11


verdict.conclude(main)
