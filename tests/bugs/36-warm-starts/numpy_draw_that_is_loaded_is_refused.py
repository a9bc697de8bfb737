"""A script draws initial weights from NumPy with no seed, and gives them with load_state_dict()
before convert(), as for GloVe with random rows for unknown words. With start=, its restart must not
be refused.

With --control it draws them from PyTorch.
Kind: needless error
Promise: docs/pytorch.md: a warm start gives start=, and that name stands for its weights
"""

import numpy as np
import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job):
    model = torch.nn.Sequential(torch.nn.Embedding(4, 2), torch.nn.Linear(2, 1))
    for layer in model:
        drawn = torch.from_numpy(np.random.normal(size=layer.weight.shape))
        drawn = torch.randn_like(drawn) if verdict.CONTROL else drawn
        layer.load_state_dict({"weight": drawn}, strict=False)
    with paceline.connect(job) as worker:
        pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), pt.convert(model), worker, start="glove"
        )


def main(job, *_):
    launch(job)
    try:
        launch(job)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_cluster, main)
