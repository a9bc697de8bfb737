"""After strict=False has removed a feature, load, attach, follow and Optimizer all accept the old
model with strict=True, and mix its stale table with the new weights.

A follower that was running refuses the new model, but the same server, restarted, serves a model
that was never trained. The control also runs `paceline table drop`, and all four then refuse.
Kind: wrong answer
Needs: plain use
Promise: A77, A81 (docs/pytorch-models.md, Changing the model: a model with a layer more or less is
  refused)
Cause: python/paceline/torch/model/fit.py:compare counts a name as missing only if it has no table.
  A removed layer's table stays in the job, though the description no longer lists it.
"""

import subprocess
import uuid

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

ids, wanted = torch.arange(10), torch.linspace(-3, 3, 10)[:, None]


class Model(nn.Module):
    def __init__(self, *features):
        super().__init__()
        self.tables = nn.ModuleDict({name: nn.Embedding(10, 1) for name in features})

    def forward(self, ids):
        return sum(table(ids) for table in self.tables.values())


def loss_of(model):
    return (model(ids) - wanted).square().mean()


def wrap(model, worker, **options):
    return pt.Optimizer(
        torch.optim.SGD(model.parameters(), lr=1), pt.convert(model), worker, **options
    )


def main(job, folder, control):
    torch.manual_seed(0)
    for model in Model("user", "city"), Model("user"):
        with paceline.connect(job) as worker:
            optimizer = wrap(model, worker, strict=False, run=uuid.uuid4().hex)
            for _ in optimizer.steps(range(60)):
                loss_of(model).backward()
                optimizer.step()
            print(f"trained {list(model.tables)} to a loss of {loss_of(model).item():.4f}")
    if control:
        subprocess.run(
            ["paceline", "table", "drop", "tables.city.weight", "--job", job], check=True
        )
    paceline.export(folder / "export", job)
    uses = {
        "load": lambda it: pt.load(it, folder / "export"),
        "attach": lambda it: pt.attach(it, job),
        "follow": lambda it: pt.follow(it, job),
        "Optimizer": lambda it: wrap(it, paceline.connect(job), run=uuid.uuid4().hex),
    }
    broken = False
    for name, use in uses.items():
        old = Model("user", "city")
        try:
            held = use(old)  # noqa: F841
            loss = loss_of(old).item()
        except (ValueError, paceline.Error) as error:
            print(name, "refuses the old model:", error)
        else:
            print(f"{name} accepts the old model, whose loss is then {loss:.4f}")
            broken |= loss > 0.01
    return broken


verdict.conclude(verdict.on_cluster, main)
