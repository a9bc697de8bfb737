"""A layer that one script has left out with strict=False comes back with its trained weights, but
its buffers and extra state are overwritten with the new process's. A saved edit is lost with them.

Here a head has a fixed random projection, and a scale that an edit has set. The old script runs
once more, as when a deploy is taken back. Afterwards the trained weights sit on another projection,
and the head's answers are noise. The only warning names the kept weights and the lost buffers
alike. With --control the script in between has the head too.
Kind: lost data, wrong answer
Needs: plain use
Promise: A79 (docs/pytorch-models.md: a layer that the model lacks "is left in the job"), A66
  (buffers are kept exactly, and "only an edit changes them")
Cause: python/paceline/torch/model/layout.py:_new_entries goes by the latest description, from which
  growing_atoms has struck the entries, so it writes over their records. Tables go by what the job
  holds, and are kept.
"""

import uuid

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

X = torch.eye(4)


class Head(nn.Linear):
    def __init__(self):
        super().__init__(16, 1)
        self.register_buffer("projection", torch.randn(4, 16) / 4)
        self.register_buffer("scale", torch.ones(()))

    def forward(self, x):
        return super().forward(x @ self.projection * self.scale).squeeze(1)


def launch(job, heads, steps, edits=False):
    model = nn.ModuleDict({name: Head() for name in heads})
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = pt.Optimizer(sgd, model, worker, strict=False, run=uuid.uuid4().hex)
        if edits:
            with optimizer.editing("calibration"):
                model.buy.scale.fill_(2)
        for x in optimizer.steps([X] * steps):
            sum((it(x) - torch.arange(4)).square().mean() for it in model.values()).backward()
            optimizer.step()
        return model[heads[-1]](X).detach(), {k: v.clone() for k, v in model.state_dict().items()}


def main(job, _, control):
    torch.manual_seed(0)
    both = ["click", "buy"]
    answers, before = launch(job, both, steps=50, edits=True)
    launch(job, both if control else ["click"], steps=0)
    later, after = launch(job, both, steps=0)
    lost = [name for name in before if not torch.equal(before[name], after[name])]
    print("the head answered", answers, "and now", later, "; overwritten:", lost)
    return bool(lost)


verdict.conclude(verdict.on_patient_cluster, main)
