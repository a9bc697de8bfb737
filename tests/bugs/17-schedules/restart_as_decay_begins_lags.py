"""A script steps a warm-up, and then a decay. A worker that is killed right after the decay's first
step silently runs the decay one step late from then on.
"""

import os
import signal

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


def epochs_of(optimizer):
    return optimizer.epochs("run", EPOCHS) if isinstance(optimizer, pt.Optimizer) else range(EPOCHS)


def script(model, optimizer, reached):
    warm_up = lr_scheduler.LinearLR(optimizer, 0.01, total_iters=4)
    decay = lr_scheduler.ExponentialLR(optimizer, 0.9)
    for epoch in epochs_of(optimizer):
        for item in items_of(optimizer, epoch):
            reached(epoch, item)
            train(model, optimizer, epoch * STEPS + item)
            (warm_up if warm_up.last_epoch < 4 else decay).step()


def trainer(job, crashes):
    def reached(*place):
        if crashes and place == (0, 5):
            optimizer.ticket.wait(60)
            os.kill(os.getpid(), signal.SIGKILL)

    (model, sgd), worker = new_model(), paceline.connect(job, name="trainer")
    optimizer = pt.Optimizer(sgd, model, worker, rank=0)
    script(model, optimizer, reached)
    worker.close()


def main(home):
    model, sgd = new_model()
    script(model, sgd, lambda *_: None)
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        if not CONTROL:
            first = start(trainer, job, True)
            first.join(60)
            assert first.exitcode == -signal.SIGKILL
        finish(start(trainer, job, False))
        seen = -paceline.observe(job).read({"0": None})["0"]
    expected = -model[0].detach().numpy()
    np.set_printoptions(precision=4, suppress=True, linewidth=200)
    print(f"PyTorch's rates: {expected}\nthe job's rates: {seen}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(in_folder, main)
