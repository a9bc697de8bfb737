"""After an epoch that accumulates, a lone worker estimates Fisher's information over a pass: it
calls zero_grad() and backward() for each batch, and never step(). The worker steps on the last
batch's gradient. With --summed the pass adds its gradients up, as for pruning by saliency, and the
worker steps on their sum. With --control the estimate loops over a list of the same batches.
"""

# Variants: --summed

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

SUMMED = "--summed" in sys.argv
INPUTS = torch.eye(4)
BATCHES = list(torch.arange(4)[:, None])


def script(model, optimizer, training, estimating):
    for index, items in enumerate(training):
        model(INPUTS[items]).sum().backward()
        if SUMMED or index % 2 == 1:
            optimizer.step()
            optimizer.zero_grad()
    fisher = torch.zeros(1, 4)
    for items in estimating:
        if not SUMMED:
            optimizer.zero_grad()
        model(INPUTS[items]).sum().backward()
        fisher += model.weight.grad**2
    return model.state_dict()["weight"].tolist()


def made():
    model = nn.Linear(4, 1, bias=False)
    nn.init.zeros_(model.weight)
    return model, torch.optim.SGD(model.parameters(), lr=1)


def main(job, *_):
    expected = script(*made(), BATCHES, BATCHES)[0]
    model, sgd = made()
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(sgd, model, worker)
        second = BATCHES if CONTROL else paceline.Pass("fisher", 4, 1)
        script(
            model, optimizer, optimizer.steps(paceline.Pass("train", 4, 1)), optimizer.steps(second)
        )
    seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected {expected}, as in one process; seen {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
