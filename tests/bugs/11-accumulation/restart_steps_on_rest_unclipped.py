"""A lone script clips by hand, carries each rest on, and validates over a pass. It is killed in
its pass's last batch. The restart has forgotten that the script clips, and steps on the rest
itself. With --control there is no kill. --scaler adds a GradScaler.
"""

# Open: expected to fail.

import os
import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import start
from verdict import conclude, need, on_cluster

BATCHES, EPOCHS = 5, 2


def train(job, is_killed):
    model = nn.Linear(EPOCHS * BATCHES, 1, bias=False)
    nn.init.zeros_(model.weight)
    inputs = torch.eye(EPOCHS * BATCHES)
    worker = paceline.connect(job, name="trainer")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    scaler = torch.amp.GradScaler("cpu", enabled="--scaler" in sys.argv)
    for epoch in optimizer.epochs("run", EPOCHS):
        for i, items in enumerate(optimizer.steps(paceline.Pass(f"train {epoch}", BATCHES, 1))):
            if is_killed and i == BATCHES - 1:
                optimizer.ticket.wait()
                os.kill(os.getpid(), signal.SIGKILL)
            scaler.scale(model(inputs[items + epoch * BATCHES]).sum()).backward()
            if (i + 1) % 3 == 0:
                scaler.unscale_(optimizer)
                nn.utils.clip_grad_value_(model.parameters(), 0.5)
                scaler.step(optimizer)
                scaler.update()
                optimizer.zero_grad()
        with torch.no_grad():
            for items in optimizer.steps(paceline.Pass(f"validate {epoch}", BATCHES, 1)):
                model(inputs[items])
    worker.close()


def main(job, _, control):
    if not control:
        start(train, job, True).join(100)
    (last := start(train, job, False)).join(100)
    need(last.exitcode == 0, "the last launch ends")
    weights = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected: -0.5 for the first 8 items\nseen: {weights.tolist()}")
    return (weights[:8] != -0.5).any()


if __name__ == "__main__":
    conclude(on_cluster, main)
