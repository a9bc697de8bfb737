"""An export that is taken while the first trainer starts the job has all tables but no buffers, and
a strict pt.load takes it without a word.

It is the gap of early_follower_never_gets_the_buffers.py, and stays open if the trainer is killed
in it. The control exports after the start.
Kind: wrong answer
Needs: rare
Promise: A63 and V24 (docs/pytorch-models.md, What the job keeps: every entry of state_dict() is in
  its exports)
Cause: python/paceline/torch/model/fit.py:compare takes a model with no description for one from
  before 0.3.0, and does not miss its buffers.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def make(usual_price):
    model = nn.Sequential(nn.Embedding(2_000_000, 16))
    model.register_buffer("usual_price", torch.tensor(usual_price))
    return model


def start(job):
    model = pt.convert(make(1050.0))
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)


def main(job, folder, control):
    trainer, observer = forks.start(start, job), paceline.observe(job)
    while trainer.is_alive() and (control or "0.weight" not in observer.tables()):
        time.sleep(0.01)
    try:
        paceline.export(folder / "model", job)
        pt.load(model := make(1.0), folder / "model")
    except ValueError as error:
        print("refused:", error)
        return False
    forks.finish(trainer)
    print("the loaded buffer is", model.usual_price)
    return model.usual_price != 1050


verdict.conclude(verdict.on_cluster, main)
