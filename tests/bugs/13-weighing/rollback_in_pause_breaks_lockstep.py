"""Two ranks in lockstep both pause before one clock, to validate. The job is rolled back meanwhile.
The rank that resumes first steps alone, so items weigh twice what they do under DDP.
With --control the pauses are the same, and there is no rollback.
"""

import time
from pathlib import Path

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder

ITEMS = 12


def train(job, rank, all_paused, may_go_on):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
        for i, items in enumerate(optimizer.steps(paceline.Pass("day", ITEMS, 1))):
            optimizer.zero_grad()
            (-model(torch.eye(ITEMS)[items])).mean().backward()
            optimizer.step()
            if i == 2:
                with optimizer.paused():
                    all_paused.wait(60)
                    wait(may_go_on)
                    time.sleep(2 * rank)


def main(folder):
    settings = {"mode": "lockstep", "min_workers": 2, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, **settings) as job:
        all_paused, may_go_on = mp.Barrier(3), mp.Event()
        ranks = [start(train, job, it, all_paused, may_go_on) for it in range(2)]
        all_paused.wait(60)
        paceline.checkpoint(Path(folder) / "saved", job)
        if not CONTROL:
            paceline.restore(Path(folder) / "saved", job, replace=True)
        time.sleep(3 if CONTROL else 0.5)
        may_go_on.set()
        finish(*ranks)
        weights = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected: 0.5 for each item\nseen: {weights}")
    return (weights != 0.5).any()


if __name__ == "__main__":
    conclude(in_folder, main)
