"""A model whose weights count its steps, for the tests of loads and edits."""

import torch
from torch import nn

import paceline
import paceline.torch as pt


class Model(nn.Module):
    """Each step adds 1 to every weight but the frozen one."""

    def __init__(self, value=8.0):
        super().__init__()
        self.rows, self.top = nn.Embedding(4, 1), nn.Parameter(torch.full((4,), value))
        self.frozen = nn.Parameter(torch.full((1,), value), requires_grad=False)
        self.register_buffer("count", torch.tensor(0))
        nn.init.constant_(self.rows.weight, value)

    def forward(self):
        return -self.rows(torch.arange(4)).sum() - self.top.sum()


class Rank:
    def __init__(self, job, rank):
        self.model, self.worker = pt.convert(Model()), paceline.connect(job)
        inner = torch.optim.SGD([self.model.rows.weight, self.model.top], 1)
        options = {"reduction": "sum", "age_aware": False, "rank": rank}
        self.optimizer = pt.Optimizer(inner, self.model, self.worker, **options)

    def train(self, steps=1):
        for _ in self.optimizer.steps(range(steps)):
            self.step()

    @torch.enable_grad()
    def step(self):
        self.optimizer.zero_grad()
        self.model().backward()
        self.optimizer.step()

    def edit(self, change, **options):
        with self.optimizer.editing(**options), torch.no_grad():
            change(self.model)

    def load(self, value):
        self.model.load_state_dict(Model(value).state_dict())


def halve(model):
    model.top.mul_(0.5)
    model.rows.weight.mul_(0.5)


def weights(job):
    read = paceline.observe(job).read({"top": None, "rows.weight": range(4)})
    assert read["top"].tolist() == read["rows.weight"].ravel().tolist()
    return read["top"].tolist()
