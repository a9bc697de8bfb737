"""After its OneCycleLR has ended, a script sets a constant rate for some last epochs. With no
fault, the adapter puts the cycle's last rate back, so those epochs silently train at next to
nothing.
"""

import numpy as np
import torch
from torch import nn
from torch.optim import lr_scheduler

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude, in_folder

EPOCHS, STEPS = 3, 8


def new_model():
    """Each step trains one weight of its own, which then shows that step's rate."""
    model = nn.ParameterList([torch.zeros(EPOCHS * STEPS)])
    return model, torch.optim.SGD(model.parameters(), lr=1.0)


def train(model, optimizer, index):
    optimizer.zero_grad()
    model[0][index].backward()
    optimizer.step()


def items_of(optimizer, epoch):
    if not isinstance(optimizer, pt.Optimizer):
        return range(STEPS)
    return (int(it[0]) for it in optimizer.steps(paceline.Pass(f"epoch {epoch}", STEPS, batch=1)))


def script(model, optimizer):
    cycle = lr_scheduler.OneCycleLR(
        optimizer, 1.0, total_steps=STEPS + CONTROL, cycle_momentum=False
    )
    for item in items_of(optimizer, 0):
        train(model, optimizer, item)
        cycle.step()
    optimizer.param_groups[0]["lr"] = 0.1
    for epoch in range(1, EPOCHS):
        for item in items_of(optimizer, epoch):
            train(model, optimizer, epoch * STEPS + item)


def trainer(job):
    (model, sgd), worker = new_model(), paceline.connect(job)
    script(model, pt.Optimizer(sgd, model, worker))
    worker.close()


def main(home):
    model, sgd = new_model()
    script(model, sgd)
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        finish(start(trainer, job))
        seen = -paceline.observe(job).read({"0": None})["0"]
    expected = -model[0].detach().numpy()
    np.set_printoptions(precision=4, suppress=True, linewidth=200)
    print(f"PyTorch's rates: {expected}\nthe job's rates: {seen}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(in_folder, main)
