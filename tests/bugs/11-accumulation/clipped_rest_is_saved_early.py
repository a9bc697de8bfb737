"""A lone worker clips and steps on every 8th batch, counted over its passes, which have 5 batches
each. It is killed early in the third pass and restarted. The second pass's last two batches were
saved, but their gradient was never pushed. With --control it gives clip_value= instead.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster

BATCHES, PASSES, EVERY = 5, 4, 8
ITEMS = BATCHES * PASSES


def trainer(job, is_killed):
    model, count = nn.Linear(ITEMS, 1, bias=False), 0
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        sgd, clip = torch.optim.SGD(model.parameters(), lr=1), 1 if CONTROL else None
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum", clip_value=clip)
        for part in range(PASSES):
            for items in optimizer.steps(paceline.Pass(f"part {part}", BATCHES, 1)):
                model(torch.eye(ITEMS)[items + part * BATCHES]).sum().backward()
                count += 1
                if is_killed and count == 2 * BATCHES + 2:
                    os.kill(os.getpid(), signal.SIGKILL)
                if count % EVERY == 0:
                    if not CONTROL:
                        nn.utils.clip_grad_value_(model.parameters(), 1)
                    optimizer.step()
                    optimizer.zero_grad()
        optimizer.step()


def main(job, *_):
    forks.start(trainer, job, True).join(100)
    forks.finish(forks.start(trainer, job, False))
    trained = paceline.observe(job).read({"weight": None})["weight"].ravel() != 0
    print(f"expected: each of the {ITEMS} items is trained\nseen: {trained.astype(int)}")
    return not trained.all()


if __name__ == "__main__":
    conclude(on_cluster, main)
