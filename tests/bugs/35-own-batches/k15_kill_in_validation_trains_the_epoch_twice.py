"""A rank that is killed in an epoch's validation must not train the epoch again, on top of its
edit.

With --control it is not killed.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies, refused):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    try:
        with paceline.connect(job, "trainer") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for epoch in optimizer.epochs("run", 2):
                for _ in optimizer.steps(torch.utils.data.DataLoader(range(8)), shared=True):
                    (-model.weight.sum()).backward()
                    optimizer.step()
                with optimizer.editing(f"decay {epoch}"):
                    model.weight.data.mul_(0.5)
                if dies and epoch == 1:  # While it validates.
                    os.kill(os.getpid(), signal.SIGKILL)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main():
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, not verdict.CONTROL, refused).join()
        forks.finish(forks.start(launch, job, False, refused))
        got = paceline.observe(job).read({"weight": None})["weight"].item()
    print("PyTorch: 6.0; the job:", got)
    return got != 6 or refused.is_set()


verdict.conclude(main)
