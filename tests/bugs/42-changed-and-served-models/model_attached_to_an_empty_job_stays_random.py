"""A scorer that starts with attach(strict=False) before the job's first trainer answers from its
own random weights for good. Once the job has trained this very model, neither a call nor refresh()
raises.

0.9.0 mends this for one new layer (server_deployed_first_keeps_a_random_layer.py), but not for a
job with no model yet. There, follow(strict=False) fails with "tables must be a list of names". With
--control the scorer starts after the trainer.
Kind: wrong answer
Needs: plain use
Promise: V25 (attach reads the newest version in each call), A81 (an attached model raises once the
  job goes on with another model)
Cause: python/paceline/torch/serving/watch.py:require_same_model returns at once if `_fitted` is
  None, which stands both for a job from before 0.3.0 and for an empty one.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

IDS = torch.arange(20)


def main(job, _, control):
    torch.manual_seed(0)
    model, served = (nn.Sequential(nn.Embedding(20, 4), nn.Linear(4, 1)) for _ in range(2))
    try:
        scorer = None if control else pt.attach(served, job, strict=False)
    except ValueError as error:
        print("refused:", error)
        return False
    with paceline.connect(job) as worker:
        adagrad = torch.optim.Adagrad(model.parameters(), lr=0.3)
        optimizer = pt.Optimizer(adagrad, pt.convert(model), worker)
        for ids in optimizer.steps([IDS] * 30):
            (model(ids) - ids[:, None] % 2).square().mean().backward()
            optimizer.step()
        wanted = model(IDS)
    try:
        (scorer or pt.attach(served, job, strict=False)).refresh()
        off = (served(IDS) - wanted).abs().max().item()
    except ValueError as error:
        print("refused:", error)
        return control
    print("the attached model is off from the trained one by", off)
    return off > 1e-3


verdict.conclude(verdict.on_patient_cluster, main)
