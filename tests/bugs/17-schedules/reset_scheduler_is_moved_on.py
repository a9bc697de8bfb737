"""A script starts its schedule again for each pass, by loading the scheduler's first state. With no
fault, the adapter silently moves it on to where it was, so the later passes get the wrong rates.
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
    decay = lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step))
    at_first = decay.state_dict()
    for epoch in range(EPOCHS):
        if epoch and not CONTROL:
            decay.load_state_dict(at_first)
            optimizer.param_groups[0]["lr"] = 1.0
        for item in items_of(optimizer, epoch):
            train(model, optimizer, epoch * STEPS + item)
            decay.step()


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
