"""A restart that loads the state_dict() of its own trainer's `best = copy.deepcopy(model)` is
refused. So is one that has saved with safetensors, or as `{k: v.cpu() for ...}`.

With --control it saves the model's own state_dict().
Kind: needless error (that shows only at the first restart, when start= can no longer be given)
Promise: a script that worked on 0.8.0 goes on working.
Cause: early_loads.sign is called only for the linked model, and writes only _metadata (d09acfb5).
"""

import copy

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, path):
    model = torch.nn.Linear(1, 1)
    if path.exists():
        model.load_state_dict(torch.load(path))
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.steps(paceline.Pass("first", 4, 2, fingerprint="data")):
            model(torch.ones(1)).sum().backward()
            optimizer.step()
        best = model if verdict.CONTROL else copy.deepcopy(model)
        torch.save(best.state_dict(), path)


def main(job, folder, _):
    launch(job, folder / "best.pt")
    try:
        launch(job, folder / "best.pt")
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_cluster, main)
