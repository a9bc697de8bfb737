"""A server that retries pt.follow until the trainer has started the job never gets the model's
buffers, and scores wrongly for good while it says that it is fresh.

follow succeeds once the tables are there, which is before the job has the buffers and the model's
description. That gap lasts as long as reading all tables once. --attach does the same with
pt.attach. The control begins to follow after the trainer's first step.
Kind: wrong answer
Needs: plain use
Promise: V24 and A63 (docs/serving.md, PyTorch models: each fills parameters, buffers and rows;
  docs/pytorch-models.md, What the job keeps)
Cause: python/paceline/torch/serving/watch.py:Watch takes a job with no description yet for one from
  before 0.3.0, so model/fit.py:leave_out drops all entries, and require_same_model never checks
  again. state/start.py:Start._fill describes the model last.
"""

# Variants: --attach
import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

IDS, PRICES = torch.arange(4), torch.tensor([[900.0], [1000], [1100], [1200]])


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.ad, self.top = nn.Embedding(2_000_000, 16), nn.Linear(17, 1)
        self.register_buffer("usual_price", torch.ones(1))

    def forward(self, ids, prices):
        return self.top(torch.cat([self.ad(ids), prices / self.usual_price], 1)).squeeze(1)


def train(job, folder):
    model = pt.convert(Model())
    model.usual_price.fill_(PRICES.mean())
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.01), model, worker)
        for _ in optimizer.steps(range(20)):
            (model(IDS, PRICES) - 1).square().mean().backward()
            optimizer.step()
        torch.save(model(IDS, PRICES).detach(), folder / "scores")


def main(job, folder, control):
    model, server = Model().eval(), None
    trainer = forks.start(train, job, folder)
    if control:
        forks.finish(trainer)
    deadline = time.monotonic() + 60
    while server is None:
        verdict.need(time.monotonic() < deadline, "a model to follow")
        try:
            server = (pt.attach if "--attach" in sys.argv else pt.follow)(model, job)
        except ValueError:
            time.sleep(0.1)
    forks.finish(trainer)
    server.refresh()
    got, wanted = model(IDS, PRICES).detach(), torch.load(folder / "scores")
    with server.snapshot():
        print("trained:", wanted, "\nserved: ", got, "with usual_price", model.usual_price)
    return not torch.allclose(got, wanted, atol=1e-4)


verdict.conclude(verdict.on_cluster, main)
