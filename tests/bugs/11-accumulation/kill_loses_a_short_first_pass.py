"""A lone worker steps on every 8th batch, counted over its passes, which have 5 batches each. It is
killed early in the second pass and restarted. The first pass is saved as trained, but its gradient
was never pushed. With --control it is not killed.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import conclude, on_cluster

BATCHES, PASSES, EVERY = 5, 4, 8
ITEMS = BATCHES * PASSES


def trainer(job, is_killed):
    model = pt.convert(nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(ITEMS, 1), False)))
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer, count = pt.Optimizer(sgd, model, worker, reduction="sum"), 0
        for part in range(PASSES):
            for batch in optimizer.steps(paceline.Pass(f"part {part}", BATCHES, 1)):
                model(torch.as_tensor(batch) + part * BATCHES).sum().backward()
                count += 1
                if is_killed and count == BATCHES + 2:
                    os.kill(os.getpid(), signal.SIGKILL)
                if count % EVERY == 0:
                    optimizer.step()
                    optimizer.zero_grad()
        optimizer.step()


def main(job, scratch, control):
    if not control:
        forks.start(trainer, job, True).join(100)
    forks.finish(forks.start(trainer, job, False))
    counts = -paceline.observe(job).read({"0.weight": range(ITEMS)})["0.weight"].ravel()
    print(f"expected: each of the {ITEMS} items is trained once\nseen: {counts.astype(int)}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
