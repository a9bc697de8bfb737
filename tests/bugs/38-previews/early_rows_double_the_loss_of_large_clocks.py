"""Four workers train a model between hosts, with the defaults and with exact=True. The defaults may
not end 1.5 times as high. With --control both runs are exact.

The model has 8 related fields under Adam, and clocks of 16,384 examples. Nearly every cold row is
pushed to in each clock, and read a clock or two late. With --no-preview it ends as if exact.
Name Uncentred, Shops or Counts to train those instead.

Promise: docs/modes.md#previews
"""

# Open: a row is cold by its share of the examples, whatever the clock's size.

import logging
import sys
import time
from pathlib import Path
from types import MappingProxyType

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

WORKERS = 4


def seeded(seed):
    return torch.Generator().manual_seed(seed)


class Task(nn.Module):
    convert, options, batch, clocks = {}, {}, 256, 200

    def loss(self, x, y):
        return (self(x) - y).square().mean()


class Uncentred(Task):
    clocks = 300

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(64, 64))
        self.truth = torch.randn(64, 64, generator=seeded(0)) / 8
        self.truth -= self.truth.mean(1, keepdim=True)

    def forward(self, x):
        return x @ self.weight.T

    def data(self, n, random):
        x = 100 + torch.randn(n, 64, generator=random)
        return x, x @ self.truth.T + 0.1 * torch.randn(n, 64, generator=random)

    def optimizer(self):
        shampoo = pt.KLShampoo(self.parameters(), lr=0.003)
        self.options = {"scheduler": torch.optim.lr_scheduler.LinearLR(shampoo, 1, 0, 300)}
        return shampoo


class Shops(Task):
    convert = MappingProxyType({"optimizer": paceline.WhitenedAdagrad(lr=0.05)})

    def __init__(self):
        super().__init__()
        self.rows, self.bias = nn.Embedding(300, 16), nn.Parameter(torch.zeros(1))
        nn.init.zeros_(self.rows.weight)
        self.truth = torch.randn(300, 16, generator=seeded(0)) / 4
        self.truth -= self.truth.mean(1, keepdim=True)

    def forward(self, x):
        return (self.rows(x[:, 0].long()) * x[:, 1:]).sum(1) + self.bias

    def data(self, n, random):
        ids, x = (
            torch.randint(300, (n,), generator=random),
            50 + torch.randn(n, 16, generator=random),
        )
        y = (self.truth[ids] * x).sum(1) + 0.1 * torch.randn(n, generator=random)
        return torch.cat([ids[:, None].float(), x], 1), y

    def optimizer(self):
        return torch.optim.Adagrad(self.parameters(), lr=0.01)


class Counts(Task):
    convert = MappingProxyType({"sparse_updates": True})
    options = MappingProxyType(
        {"clamp": {"users.weight": (1e-3, None), "items.weight": (1e-3, None)}}
    )

    def __init__(self):
        super().__init__()
        self.users, self.items = nn.Embedding(3000, 8), nn.Embedding(200, 8)
        self.level = nn.Parameter(torch.zeros(1))
        for each in self.users, self.items:
            nn.init.uniform_(each.weight, 0.3, 0.9)
        self.of_users = 2 * torch.rand(3000, 8, generator=seeded(0)) ** 3
        self.of_items = 3 * torch.rand(200, 8, generator=seeded(1)) ** 3

    def forward(self, x):
        return (self.users(x[:, 0]) * self.items(x[:, 1])).sum(1) * self.level.exp()

    def loss(self, x, y):
        rate = self(x)
        return (rate - y - y * rate.log() + torch.xlogy(y, y)).mean()

    def data(self, n, random):
        x = torch.stack([torch.randint(it, (n,), generator=random) for it in (3000, 200)], 1)
        rates = 5 * (self.of_users[x[:, 0]] * self.of_items[x[:, 1]]).sum(1)
        return x, torch.poisson(rates, generator=random)

    def optimizer(self):
        return torch.optim.Adam(self.parameters(), lr=0.03)


class LargeBatch(Task):
    convert, batch, clocks = {"sparse_updates": True}, 4096, 120

    def __init__(self):
        super().__init__()
        self.rows = nn.EmbeddingBag(8 * 6000, 1, mode="sum")
        self.bias = nn.Parameter(torch.zeros(1))
        nn.init.zeros_(self.rows.weight)
        self.truth = torch.randn(8 * 6000, generator=seeded(0)) / 3

    def forward(self, x):
        return self.rows(x)[:, 0] + self.bias

    def data(self, n, random):
        place = torch.randint(6000, (n, 1), generator=random)
        x = (place + torch.randint(3, (n, 8), generator=random)) % 6000 + torch.arange(8) * 6000
        return x, self.truth[x].sum(1) + 0.1 * torch.randn(n, generator=random)

    def optimizer(self):
        return torch.optim.Adam(self.parameters(), lr=0.06)


def as_over_links(job):
    text = Path(job, "job.toml").read_text()
    text = text.replace("trusted_network = false", "trusted_network = true")
    head, mark, servers = text.partition("[[server]]")
    (far := Path(job, "far.toml")).write_text(head + mark + servers.replace('"127.', '"0x7f.'))
    return far


def work(task, job, rank, options, data, test, started, loss):
    logging.getLogger("paceline").setLevel(logging.ERROR)
    torch.manual_seed(0)
    model, (x, y) = pt.convert(task(), **task.convert), data
    inner = model.optimizer()
    with paceline.connect(job, host_group="off", workers=WORKERS) as worker:
        optimizer = pt.Optimizer(inner, model, worker, rank=rank, **model.options, **options)
        started.wait()
        day = paceline.Pass("day", len(x), task.batch, fingerprint="v1")
        for batch in optimizer.steps(day, load=lambda items: (x[items], y[items])):
            optimizer.zero_grad()
            model.loss(*batch).backward()
            time.sleep(0.01)
            optimizer.step()
        if rank == 0:
            with torch.no_grad():
                loss.value = model.loss(*test).item()


def train(task, **options):
    data = task().data(task.batch * task.clocks * WORKERS, seeded(5))
    shared = task().data(20_000, seeded(99)), forks.mp.Barrier(WORKERS), forks.mp.Value("d")
    with paceline.local_cluster(2, replicas=1, min_workers=WORKERS, silent_timeout=60) as job:
        far = as_over_links(job)
        forks.finish(*[forks.start(work, task, far, it, options, data, *shared) for it in range(4)])
    return shared[-1].value


def main():
    tasks = Uncentred, Shops, Counts, LargeBatch
    options = MappingProxyType(
        {"preview": False} if "--no-preview" in sys.argv else {"exact": verdict.CONTROL}
    )
    is_worse = False
    for task in [it for it in tasks if it.__name__ in sys.argv] or [LargeBatch]:
        exact, default = train(task, exact=True), train(task, **options)
        print(f"{task.__name__}: {exact:.4f} if exact, and {default:.4f} with {options}")
        is_worse |= not default < 1.5 * exact
    return is_worse


verdict.conclude(main)
