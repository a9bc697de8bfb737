"""A worker that is killed amid an epoch's own batches must not train the first ones again.

The batches are a stateful source, since epochs() refuses any other. With --control it is not
killed.
"""

import os
import signal

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies):
    model = torch.nn.ParameterList([torch.zeros(8)])
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.epochs("run", 1):
            for item in optimizer.steps(Rows(range(8))):
                if dies and item == 4:
                    os.kill(os.getpid(), signal.SIGKILL)
                (-model[0][item]).backward()
                optimizer.step()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, not verdict.CONTROL).join()
        forks.finish(forks.start(launch, job, False))
        counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each batch was trained:", counts)
    return counts != [1] * 8


verdict.conclude(main)
