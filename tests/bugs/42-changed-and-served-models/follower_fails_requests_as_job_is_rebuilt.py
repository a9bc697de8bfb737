"""When a new job is made in the job's folder, a followed model's calls raise KeyError while the new
trainer starts, and the follower's thread dies.

The control stops and starts the same job, and keeps its folder.
Kind: crash
Needs: plain use
Promise: V23 and V25 (docs/serving.md, Following a job: it goes over to the new job, and serves the
  old model meanwhile)
Cause: python/paceline/torch/serving/watch.py:Watch.require_same_model indexes the description,
  which state/start.py:Start._fill writes well after the tables. following.py:_LastGood._judge
  catches only InvalidArgument.
"""

import collections
import shutil
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

IDS = torch.arange(4)


def make():
    return nn.Sequential(nn.Embedding(3_000_000, 8), nn.Linear(8, 1))


def train(job):
    model = pt.convert(make())
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.01), model, worker)
        for _ in optimizer.steps(range(5)):
            model(IDS).square().mean().backward()
            optimizer.step()


def main(folder):
    folder, model, outcomes = f"{folder}/job", make().eval(), collections.Counter()
    with paceline.local_cluster(1, replicas=1, folder=folder) as job:
        forks.finish(forks.start(train, job))
        follower = pt.follow(model, job)
    if not verdict.CONTROL:
        shutil.rmtree(folder)
    with paceline.local_cluster(1, replicas=1, folder=folder) as job:
        time.sleep(12)  # The follower finds the job.
        trainer, calls_left = forks.start(train, job), 1
        while calls_left := 300 if trainer.is_alive() else calls_left - 1:
            try:
                model(IDS)
                outcomes["answered"] += 1
            except Exception as error:
                outcomes[repr(error)] += 1
            time.sleep(0.01)
        forks.finish(trainer)
        follower.refresh(30)
    print(dict(outcomes))
    return len(outcomes) > 1


verdict.conclude(verdict.in_folder, main)
