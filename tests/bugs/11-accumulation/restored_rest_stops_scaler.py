"""A lone script with a GradScaler clips, validates after each loop, and then steps on any rest.
It is killed while it validates. Every relaunch gets the rest back, and fails in unscale_(), since
its scaler has scaled nothing yet. With --control there is no kill.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import start
from verdict import conclude, on_cluster

BATCHES, EPOCHS = 5, 2


def train(job, is_killed):
    model = nn.Linear(EPOCHS * BATCHES, 1, bias=False)
    nn.init.zeros_(model.weight)
    inputs = torch.eye(EPOCHS * BATCHES)
    worker = paceline.connect(job, name="trainer")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    scaler = torch.amp.GradScaler("cpu")

    def step():
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_value_(model.parameters(), 0.5)
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()

    for epoch in optimizer.epochs("run", EPOCHS):
        for i, items in enumerate(optimizer.steps(paceline.Pass(f"e{epoch}", BATCHES, 1))):
            scaler.scale(model(inputs[items + epoch * BATCHES]).sum()).backward()
            if (i + 1) % 3 == 0:
                step()
        with torch.no_grad():
            model(inputs)
        if is_killed:
            os.kill(os.getpid(), signal.SIGKILL)
        if model.weight.grad is not None:
            step()
    worker.close()


def main(job, _, control):
    codes = []
    for launch in range(1 if control else 3):
        (process := start(train, job, launch == 0 and not control)).join(100)
        codes.append(process.exitcode)
    weights = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected: a relaunch trains the next epoch\nseen: exits {codes}, weights {weights}")
    return codes[-1] != 0 or not weights[BATCHES:].all()


if __name__ == "__main__":
    conclude(on_cluster, main)
