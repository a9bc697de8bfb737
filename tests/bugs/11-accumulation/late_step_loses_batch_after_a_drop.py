"""A loop calls step() at the top of each batch, for the batch before, which docs/pytorch.md allows.
Once one of its steps has been dropped, it saves each batch's items one step before their gradient,
for the rest of the loop. So a kill much later loses a batch for good.
With --control there is only the kill.
"""

import os
import signal
import subprocess

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, need, on_cluster

ITEMS = 300


def train(job, with_faults):
    model = pt.convert(nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(ITEMS, 1), False)))
    with paceline.connect(job, name="trainer") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum")
        for index, batch in enumerate(optimizer.steps(paceline.Pass("train", ITEMS, 10))):
            if index:
                optimizer.step()
                optimizer.zero_grad()
            model(torch.as_tensor(batch)).sum().backward()
            if with_faults and index == 3 and not CONTROL:
                subprocess.run(["paceline", "evict", "trainer", "--job", job], check=True)
            if with_faults and index == 15:
                optimizer.ticket.wait()
                os.kill(os.getpid(), signal.SIGKILL)
        optimizer.step()


def main(job, scratch, control):
    (first := forks.start(train, job, True)).join(60)
    need(first.exitcode == -signal.SIGKILL, "the first worker was killed")
    forks.finish(forks.start(train, job, False))

    counts = -paceline.observe(job).read({"0.weight": range(ITEMS)})["0.weight"].ravel()
    print(f"expected: each of the {ITEMS} items is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
