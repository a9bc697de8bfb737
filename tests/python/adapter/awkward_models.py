"""Models that are unlike the race's: each needs digits, or scales, that click models forgive."""

from collections.abc import Callable
from dataclasses import dataclass, field

import torch
from torch import nn, optim

import paceline

IDS, DIM = 4096, 16


@dataclass
class Task:
    """The model maps ids to predictions of `truth`, which has one for each id."""

    model: nn.Module
    truth: torch.Tensor
    optimizer: Callable
    convert: dict = field(default_factory=dict)
    options: dict = field(default_factory=dict)


class Rows(nn.Module):
    """A table, and then a function of its rows."""

    def __init__(self, start, head=lambda rows: rows, **options):
        super().__init__()
        self.rows = nn.Embedding.from_pretrained(start.clone(), freeze=False, **options)
        self.head = head

    def forward(self, ids):
        return self.head(self.rows(ids))


def large_baselines(normal):
    truth = 1000 + 300 * normal(IDS, 1)
    return Task(Rows(truth + normal(IDS, 1)), truth, lambda it: optim.SGD(it.parameters(), 100))


def wide_rows_near_a_thousand(normal):
    truth = 1000 + normal(IDS, DIM)
    model = Rows(truth + normal(IDS, DIM))
    return Task(model, truth, lambda it: optim.SGD(it.parameters(), 100 * DIM))


def pretrained_clusters(normal):
    """The label lies in a row's place within its cluster, which a frozen layer brings out."""
    centres, within = normal(8, 32), normal(IDS, 32)
    across = torch.linalg.svd(centres).Vh[8:]
    frozen, head = nn.Linear(32, 24, bias=False).requires_grad_(False), nn.Linear(24, 1, bias=False)
    frozen.weight.copy_(100 * across), nn.init.zeros_(head.weight)
    model = Rows(centres[torch.arange(IDS) % 8] + within / 100, nn.Sequential(frozen, head))
    truth = within @ across.T @ normal(24, 1) / 5

    def adam(it):
        rows = {"params": it.rows.parameters(), "lr": 1e-7}
        return optim.Adam([rows, {"params": head.parameters()}], 0.02)

    return Task(model, truth, adam, {"sparse_updates": True})


def gates_near_one(normal):
    model = Rows(torch.ones(IDS, DIM), lambda rows: 1000 * (rows - 1))
    return Task(model, normal(IDS, DIM), lambda it: optim.Adagrad(it.parameters(), 1e-3))


def louder(rows, factor):
    """The same values, but their first column gets so many times the gradient."""
    first = rows[:, :1]
    return torch.cat([first.detach() + factor * (first - first.detach()), rows[:, 1:]], 1)


def unlike_columns(normal, optimizer):
    model = Rows(torch.zeros(IDS, DIM), lambda rows: louder(rows, 1e4))
    return Task(model, normal(IDS, DIM), optimizer, {"sparse_updates": True})


def unlike_columns_under_adagrad(normal):
    return unlike_columns(normal, lambda it: optim.Adagrad(it.parameters(), 1))


def unlike_columns_under_adam(normal):
    return unlike_columns(normal, lambda it: optim.Adam(it.parameters(), 0.2, (0.5, 0.999)))


def unlike_columns_of_a_dense_layer(normal):
    class Layer(nn.Module):
        def __init__(self):
            super().__init__()
            self.weight = nn.Parameter(torch.zeros(256, DIM))

        def forward(self, ids):
            return louder(self.weight[ids % 256], 1e7)

    truth = normal(256, DIM).repeat(IDS // 256, 1)
    return Task(Layer(), truth, lambda it: optim.Adam(it.parameters(), 0.05))


def poincare_ball(normal):
    def depth(rows):
        return (1 - rows.square().sum(1, keepdim=True)).log()

    start = nn.functional.normalize(normal(IDS, DIM)) * 0.998
    model = Rows(start, depth, max_norm=0.999)
    truth = depth(start) + normal(IDS, 1).abs()
    return Task(model, truth, lambda it: optim.Adagrad(it.parameters(), 3e-4))


def clamped_variances(normal):
    model = Rows(normal(IDS, DIM).abs() + 1e-3, torch.sqrt)
    options = {"clamp": {"rows.weight": (1e-3, None)}}
    truth = normal(IDS, DIM).clamp_min(0.04)
    return Task(model, truth, lambda it: optim.Adagrad(it.parameters(), 0.5), options=options)


def warm_start_under_ftrl(normal):
    truth = 10 * normal(IDS, DIM)
    model = Rows(truth + normal(IDS, DIM))
    convert = {"optimizer": paceline.FTRL(1, beta=1e-6)}
    return Task(model, truth, lambda it: optim.SGD(it.parameters(), 1), convert)


def long_tail_of_rare_ids(normal):
    """Each id comes five times, and no row is hot."""
    model = Rows(normal(5 * IDS, 32) / 100, nn.Linear(32, 1))
    with torch.no_grad():
        model.head.weight.copy_(normal(1, 32) / 10), model.head.bias.zero_()
    convert = {"optimizer": paceline.WhitenedAdagrad(0.07)}
    return Task(model, normal(5 * IDS, 1), lambda it: optim.Adam(it.parameters(), 1e-3), convert)


TASKS = [
    large_baselines,
    wide_rows_near_a_thousand,
    pretrained_clusters,
    gates_near_one,
    unlike_columns_under_adagrad,
    unlike_columns_under_adam,
    unlike_columns_of_a_dense_layer,
    poincare_ball,
    clamped_variances,
    warm_start_under_ftrl,
    long_tail_of_rare_ids,
]
