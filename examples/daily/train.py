"""Trains on each Parquet file that comes into a folder, until the job is stopped.

Start as many as you like, and restart them at will: python train.py FOLDER
"""

import math
import sys

import torch
from model import ClickModel, clicks_in, ids_in
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline
import paceline.torch as pt


def main(folder: str) -> None:
    model = ClickModel()
    files = paceline.FilePass("clicks", folder, batch=128, shuffle=0, wait=math.inf)
    with paceline.connect() as worker:
        adagrad = torch.optim.Adagrad(model.parameters(), lr=0.1)
        # The average looks back 10 clocks, since these files are small. It is what gets served.
        optimizer = pt.Optimizer(adagrad, model, worker, average=0.9)
        for batch in optimizer.steps(files):
            optimizer.zero_grad()
            optimizer.backward(log_loss(model(ids_in(batch)), clicks_in(batch)), len(batch))
            optimizer.step()


if __name__ == "__main__":
    main(sys.argv[1])
