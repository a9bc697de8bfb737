"""A server that gets the new model before the trainers do, with strict=False, goes on using its
untrained new layer once the job trains that layer. It says that it is fresh.

The job now has exactly the server's model, and the server takes all other weights of it, so its
answers are of no version. The control starts the servers after the trainer.
Kind: wrong answer
Needs: plain use
Promise: V26, V28 and A81 (docs/serving.md: every call sees one whole version;
  docs/pytorch-models.md, Changing the model: if the job goes on with another model, a follower
  stays and refresh() raises)
Cause: python/paceline/torch/serving/watch.py:Watch leaves the missing tables out of its inventory
  for good, and without `strict`, require_same_model looks only at that inventory.
"""

import uuid

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

IDS = torch.arange(20)


class Model(nn.Module):
    def __init__(self, wide):
        super().__init__()
        self.deep = nn.Sequential(nn.Embedding(20, 4), nn.Linear(4, 1))
        self.wide = nn.Embedding(20, 1) if wide else None

    def forward(self, ids):
        return self.deep(ids) + (self.wide(ids) if self.wide else 0)


def new_model():
    model = Model(wide=True)
    nn.init.normal_(model.wide.weight, std=1e-4)  # So it does no harm until it is trained.
    return model


def train(job, model, label, **options):
    with paceline.connect(job) as worker:
        adagrad = torch.optim.Adagrad(model.parameters(), lr=0.3)
        optimizer = pt.Optimizer(
            adagrad, pt.convert(model), worker, run=uuid.uuid4().hex, **options
        )
        for ids in optimizer.steps([IDS] * 100):
            (model(ids) - label).square().mean().backward()
            optimizer.step()
        return model(IDS)


def main(job, _, control):
    torch.manual_seed(0)
    train(job, Model(wide=False), 1)
    models = {pt.follow: new_model(), pt.attach: new_model()}
    servers = {} if control else {how: how(it, job, strict=False) for how, it in models.items()}
    wanted, is_wrong = train(job, new_model(), IDS[:, None] % 2, strict=False), False
    for how, model in models.items():
        try:
            (servers.get(how) or how(model, job, strict=False)).refresh()
            off = (model(IDS) - wanted).abs().max().item()
        except ValueError as error:
            print(how.__name__, "refused:", error)
            continue
        print(how.__name__, "is off from the trained model by", off)
        is_wrong |= off > 1e-3
    return is_wrong


verdict.conclude(verdict.on_cluster, main)
