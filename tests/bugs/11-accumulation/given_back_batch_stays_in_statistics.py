"""A worker is declared dead in the middle of an accumulation over a pass. The step's batches come
again and their gradient is discarded, but what they did to BatchNorm's statistics stays, so those
have them twice.
"""

import subprocess
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(job):
    model = nn.BatchNorm1d(1, momentum=None)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job, name="w"))
    batches = optimizer.steps(paceline.Pass("all", 8, 1)) if job else zip(range(8))
    for count, (item,) in enumerate(batches):
        model(torch.tensor([[0.0], [2.0 ** int(item)]])).sum().backward()
        if job and count == 6 and not CONTROL:
            subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
            time.sleep(1)  # So that the worker has heard before it would push.
        if count % 4 == 3:
            optimizer.step()
            optimizer.zero_grad()
    state = model.state_dict()
    return int(state["num_batches_tracked"]), round(float(state["running_mean"]), 2)


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"batches and mean in PyTorch: {expected}, in Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
