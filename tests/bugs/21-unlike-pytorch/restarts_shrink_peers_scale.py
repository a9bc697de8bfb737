"""Two workers train in lockstep with float16 and a GradScaler each. One is restarted four times,
so its new scaler starts at 65536 and overflows until it has found its level. Each of those
overflows halves the other's scale too, which was right already. From then on the two rise and fall
together, so the survivor never recovers: its gradients underflow to zero, and its data trains
nothing, with no error. With --control the worker is not restarted."""

import time

import torch
from torch import nn

import paceline
import paceline.torch

from forks import finish, mp, start
from verdict import CONTROL, conclude

STEPS = 30


def train(job, rank, steps, stop, results):
    torch.manual_seed(0)
    model = nn.Linear(2, 1, bias=False)
    with paceline.connect(job, name=f"w{rank}") as worker:
        optimizer = paceline.torch.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1e-4), model, worker
        )
        scaler = torch.amp.GradScaler("cpu")
        # Each worker's data has a feature of its own, whose gradient is 200 * 10.
        batch = torch.eye(2)[rank : rank + 1] * 200
        for x in optimizer.steps([batch] * steps):
            optimizer.zero_grad()
            with torch.autocast("cpu", dtype=torch.float16):
                output = model(x)
            scaler.scale(output.float().sum() * 10).backward()
            gradient = model.weight.grad[0, rank].item() / scaler.get_scale()
            scaler.step(optimizer)
            scaler.update()
            time.sleep(0.01)
            if stop.is_set():
                break
        results.put((scaler.get_scale(), gradient))


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        stop, own, others = mp.Event(), mp.Queue(), mp.Queue()
        survivor = start(train, job, 0, 1900, stop, own)
        for steps in [5 * STEPS] if CONTROL else [STEPS] * 5:
            finish(start(train, job, 1, steps, mp.Event(), others))
            print("the other worker's scale and gradient:", *others.get())
        stop.set()
        finish(survivor)
        scale, gradient = own.get()
    print(f"expected: the survivor's gradient is 2000\nseen: {gradient}, at a scale of {scale}")
    return abs(gradient - 2000) > 200


if __name__ == "__main__":
    conclude(main)
