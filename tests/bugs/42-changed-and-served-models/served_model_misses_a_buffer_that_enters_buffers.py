"""Once a buffer enters buffers= on a running job, followers and attached models that were already
serving keep its old value for good. They take all other weights, and say that they are fresh.

Here the model subtracts a level, which a later script begins to track. The servers then answer with
the new weights on the old level, which is no version of the job. A refusal would do. With --control
they start after the change.
Kind: wrong answer
Needs: plain use
Promise: A64 (docs/pytorch-models.md: "A buffer may enter buffers= on a running job"), V26 and V28
  (every call sees one whole version, and refresh() waits for all that was acknowledged), A81
Cause: python/paceline/torch/serving/watch.py:require_same_model merges `tables | entries`, so it
  misses a name that moves from one to the other. The server goes on reading the entry's old record.
"""

import uuid

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

X = torch.tensor([[4.0], [5.0], [6.0]])


class Model(nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
        self.register_buffer("level", torch.zeros(()))

    def forward(self, x):
        return super().forward(x - self.level).squeeze(1)


def train(job, buffers):
    model = Model()
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=0.02)
        optimizer = pt.Optimizer(sgd, model, worker, buffers=buffers, run=uuid.uuid4().hex)
        for x in optimizer.steps([X] * 30):
            (model(x) - x[:, 0]).square().mean().backward()
            if buffers:
                model.level.lerp_(x.mean(), 0.5)
            optimizer.step()
        return model(X)


def main(job, _, control):
    torch.manual_seed(0)
    train(job, {})
    models = {pt.follow: Model(), pt.attach: Model()}
    servers = {} if control else {how: how(it, job) for how, it in models.items()}
    wanted, is_wrong = train(job, {"level": "mean"}), False
    for how, model in models.items():
        try:
            (servers.get(how) or how(model, job)).refresh()
            off = (model(X) - wanted).abs().max().item()
        except ValueError as error:
            print(how.__name__, "refused:", error)
            continue
        print(
            how.__name__, "has the level", model.state_dict()["level"], "for 5, and is off by", off
        )
        is_wrong |= off > 1e-3
    return is_wrong


verdict.conclude(verdict.on_patient_cluster, main)
