"""In lockstep, one worker trains a PyTorch model with a GradScaler, and another trains a table of
its own through the plain API. Whenever the first overflows, as every new scaler does at first, the
second's step is acknowledged as saved and never applied. It asked for no such thing, and has no
way to find out. With --control nothing overflows."""

import numpy as np
import torch
from torch import nn

import paceline
import paceline.torch

from forks import finish, start
from verdict import CONTROL, conclude

STEPS = 20


def scaled(job):
    model = nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        inner = torch.optim.SGD(model.parameters(), lr=1e-4)
        scaler = torch.amp.GradScaler("cpu", init_scale=1 if CONTROL else 65536)
        optimizer = paceline.torch.Optimizer(inner, model, worker, scaler=scaler)
        for x in optimizer.steps([torch.tensor([[200.0]])] * STEPS):
            optimizer.zero_grad()
            with torch.autocast("cpu", dtype=torch.float16):
                output = model(x)
            optimizer.backward(scaler.scale(output.float().sum()), len(x))
            scaler.step(optimizer)
            scaler.update()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        other = start(scaled, job)
        saved = 0
        with paceline.connect(job) as worker:
            table = worker.dense("own", size=1, optimizer=paceline.SGD(lr=1.0))
            for _ in range(STEPS):
                ticket = worker.begin().push({table: -np.ones(1)})
                ticket.wait()
                saved += ticket.state == "saved"
        finish(other)
        applied = paceline.observe(job).read({"own": None})["own"].item()
    print(f"expected: {saved} saved steps are applied\nseen: {applied}")
    return applied != saved


if __name__ == "__main__":
    conclude(main)
