"""A lone script that clips validates in paused() after each loop, and then steps on the rest of its
accumulation. With no fault, that step is often dropped, though its items are saved as trained.
With --control it validates without paused().
"""

from contextlib import nullcontext

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

BATCHES, EPOCHS = 5, 30


def main(job, _, control):
    model = nn.Linear(EPOCHS * BATCHES, 1, bias=False)
    nn.init.zeros_(model.weight)
    inputs = torch.eye(EPOCHS * BATCHES)
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)

    def step():
        nn.utils.clip_grad_value_(model.parameters(), 0.5)
        optimizer.step()
        optimizer.zero_grad()

    try:
        for epoch in optimizer.epochs("run", EPOCHS):
            for i, items in enumerate(optimizer.steps(paceline.Pass(f"e{epoch}", BATCHES, 1))):
                model(inputs[items + epoch * BATCHES]).sum().backward()
                if (i + 1) % 3 == 0:
                    step()
            with nullcontext() if control else optimizer.paused(), torch.no_grad():
                model(inputs)
            step()
        worker.close()
    except paceline.StepDropped as error:
        print(error)
    weights = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected: each item is trained\nseen: {(weights == 0).sum()} are not")
    return not weights.all()


if __name__ == "__main__":
    conclude(on_cluster, main)
