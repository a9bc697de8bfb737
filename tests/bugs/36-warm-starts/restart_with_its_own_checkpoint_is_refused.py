"""A restart loads the state_dict() of its own trainer's `best = copy.deepcopy(model)`. With start=
from the first launch on, it must not be refused.

With --control it saves the model's own state_dict().
Kind: needless error
Promise: docs/pytorch.md: with start=, the job's weights replace whatever the script has loaded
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
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, start="best.pt"
        )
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
