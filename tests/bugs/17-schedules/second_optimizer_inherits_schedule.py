"""A script's second phase makes a new optimizer and a new scheduler, and loops over its own
batches. With no fault, that scheduler goes on from the first one's position, with only a warning.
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


def script(model, wrap):
    for phase, rate in enumerate([1.0, 0.5]):
        optimizer = wrap(torch.optim.SGD(model.parameters(), lr=rate))
        if phase and CONTROL:
            decay = lr_scheduler.StepLR(optimizer, 1, 0.7)
        else:
            decay = lr_scheduler.ExponentialLR(optimizer, 0.7)
        is_wrapped = isinstance(optimizer, pt.Optimizer)
        for item in optimizer.steps(range(STEPS)) if is_wrapped else range(STEPS):
            train(model, optimizer, phase * STEPS + item)
            decay.step()


def trainer(job):
    (model, _), worker = new_model(), paceline.connect(job)
    script(model, lambda sgd: pt.Optimizer(sgd, model, worker))
    worker.close()


def main(home):
    model, _ = new_model()
    script(model, lambda sgd: sgd)
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        finish(start(trainer, job))
        seen = -paceline.observe(job).read({"0": None})["0"]
    expected = -model[0].detach().numpy()
    np.set_printoptions(precision=4, suppress=True, linewidth=200)
    print(f"PyTorch's rates: {expected}\nthe job's rates: {seen}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(in_folder, main)
