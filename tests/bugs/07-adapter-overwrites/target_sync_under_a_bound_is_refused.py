"""Two ranks in the default mode copy the online network into a frozen target network now and then.

The later rank is refused, though it has read nothing that the other's load has changed. With
--epochs the copy follows each epoch's loop. The control runs in lockstep.
"""

# Variants: --epochs

import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

AFTER_LOOP = "--epochs" in sys.argv


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.online, self.target = nn.Linear(1, 1), nn.Linear(1, 1).requires_grad_(False)

    def forward(self, x):
        return (self.online(x) - 0.5 * self.target(x) - 1).square().mean()


def script(worker, rank):
    torch.manual_seed(0)
    model, x = Model(), torch.ones(1, 1)
    optimizer = torch.optim.SGD(model.online.parameters(), lr=0.01)
    optimizer = pt.Optimizer(optimizer, model, worker, rank=rank)
    for _ in optimizer.epochs("run", 3):
        for index in optimizer.steps(range(20)):
            optimizer.zero_grad()
            model(x).backward()
            time.sleep(0.03 * rank)  # A slower machine.
            optimizer.step()
            if index % 10 == 9 and not AFTER_LOOP:
                model.target.load_state_dict(model.online.state_dict())
        if AFTER_LOOP:
            model.target.load_state_dict(model.online.state_dict())


def main():
    refusals = forks.mp.SimpleQueue()

    def run(job, rank):
        try:
            with paceline.connect(job) as worker:
                script(worker, rank)
        except paceline.InvalidArgument as error:
            refusals.put(f"rank {rank}: {error}")

    mode = {"mode": "lockstep"} if CONTROL else {}
    with paceline.local_cluster(1, replicas=1, min_workers=2, **mode) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    refusal = None if refusals.empty() else refusals.get()
    print(refusal or "both ranks have trained to the end")
    return refusal is not None


if __name__ == "__main__":
    conclude(main)
