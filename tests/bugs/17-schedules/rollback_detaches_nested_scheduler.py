"""A warm-up scheduler holds the scheduler that follows it. A rollback replaces that one with a
copy, which drives a copy of the optimizer, so the real rate silently never changes again.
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


def epochs_of(optimizer):
    return optimizer.epochs("run", EPOCHS) if isinstance(optimizer, pt.Optimizer) else range(EPOCHS)


class WarmUp(lr_scheduler.LRScheduler):
    """As the widely copied GradualWarmupScheduler, it then steps another scheduler."""

    def __init__(self, optimizer, length, after):
        self.length, self.after = length, after
        super().__init__(optimizer)

    def get_lr(self):
        return [base * (self.last_epoch + 1) / (self.length + 1) for base in self.base_lrs]

    def step(self):
        if self.last_epoch < self.length:
            super().step()
        else:
            self.last_epoch += 1
            self.after.step()


def script(model, optimizer, reached):
    schedule = WarmUp(optimizer, 2, lr_scheduler.ExponentialLR(optimizer, 0.8))
    for epoch in epochs_of(optimizer):
        for item in items_of(optimizer, epoch):
            reached(epoch, item)
            train(model, optimizer, epoch * STEPS + item)
            schedule.step()


def trainer(job, home):
    def reached(*place):
        if place in todo:
            optimizer.ticket.wait(60)
            todo.pop(place)()

    todo = {(1, 3): lambda: paceline.checkpoint(f"{home}/saved", job)}
    if not CONTROL:
        todo[1, 6] = lambda: paceline.restore(f"{home}/saved", job, replace=True)
    (model, sgd), worker = new_model(), paceline.connect(job, name="trainer")
    optimizer = pt.Optimizer(sgd, model, worker, rank=0)
    script(model, optimizer, reached)
    worker.close()


def main(home):
    model, sgd = new_model()
    script(model, sgd, lambda *_: None)
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        finish(start(trainer, job, home))
        seen = -paceline.observe(job).read({"0": None})["0"]
    expected = -model[0].detach().numpy()
    np.set_printoptions(precision=4, suppress=True, linewidth=200)
    print(f"PyTorch's rates: {expected}\nthe job's rates: {seen}")
    return not np.allclose(seen, expected, atol=1e-4)


if __name__ == "__main__":
    conclude(in_folder, main)
