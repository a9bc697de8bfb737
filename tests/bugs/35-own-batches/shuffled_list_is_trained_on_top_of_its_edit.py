"""A seeded script shuffles a list of 300 examples at each epoch's top, and shares a DataLoader over
it. After a kill in validation, the restart must not train them again, on top of the epoch's edit.

With --control the list has 200 examples.
"""

import os
import random
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies):
    random.seed(0)
    data = [(it, it % 2) for it in range(200 if verdict.CONTROL else 300)]
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in optimizer.epochs("run", 2):
            random.shuffle(data)
            loader = torch.utils.data.DataLoader(data, len(data) // 4)
            for _ in optimizer.steps(loader, shared=True):
                (-model.weight.sum()).backward()
                optimizer.step()
            with optimizer.editing(f"decay {epoch}"):
                model.weight.data.mul_(0.5)
            if dies and epoch == 1:
                os.kill(os.getpid(), signal.SIGKILL)


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, True).join()
        forks.finish(forks.start(launch, job, False))
        got = paceline.observe(job).read({"weight": None})["weight"].item()
    print("PyTorch: 3.0; the job:", got)
    return got != 3


verdict.conclude(main)
