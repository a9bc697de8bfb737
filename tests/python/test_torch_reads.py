"""A step reads once, and a wrong guess at its ids costs only time."""

from dataclasses import dataclass

import pytest
import torch
from torch import nn
from torch_support import assert_alike, lockstep_job, lone_worker, loop, sgd  # noqa: F401

import paceline
import paceline.torch as pt

ROWS, FIELDS = 50, 4


@dataclass
class Batch:
    ids: torch.Tensor


class Fields(nn.Module):
    def __init__(self, cut):
        super().__init__()
        torch.manual_seed(0)
        self.cut, self.scale = cut, nn.Parameter(torch.ones(2))
        self.tables = nn.ModuleList(nn.Embedding(ROWS, 2, padding_idx=0) for _ in range(FIELDS))

    def forward(self, inputs):
        total = self.scale.sum()
        for field, table in enumerate(self.tables):
            total = total + (table(self.cut(inputs, field)) * self.scale).sin().mean()
        return total


@pytest.fixture
def reads(monkeypatch):
    """The clock of each."""
    clocks, read = [], paceline.Step.read

    def counted(step, *arguments, **options):
        clocks.append(step.clock)
        return read(step, *arguments, **options)

    monkeypatch.setattr(paceline.Step, "read", counted)
    return clocks


def training(pack, steps=6):
    def script(model, optimizer):
        source = torch.Generator().manual_seed(0)
        for step in loop(optimizer, range(steps)):
            optimizer.zero_grad()
            model(pack(torch.randint(10, (20 + step, FIELDS), generator=source))).backward()
            optimizer.step()

    return script


def same(ids):
    return ids


@pytest.mark.parametrize(
    ("pack", "cut"),
    [
        (same, lambda ids, field: ids[:, field]),
        (same, lambda ids, field: ids[:, field:]),
        (same, lambda ids, field: ids + field * torch.arange(FIELDS)),
        (lambda ids: ids.T.int(), lambda ids, field: ids[field]),
        (lambda ids: ids.float(), lambda ids, field: ids[:, field : field + 1].long()),
        (lambda ids: ids * 12345, lambda ids, field: ids[:, field] % ROWS),
        (lambda ids: dict(enumerate(ids.T)), lambda ids, field: ids[field]),
        (lambda ids: [None, Batch(ids)], lambda inputs, field: inputs[1].ids[:, field]),
    ],
)
def test_ids_that_are_cut_from_the_inputs_are_read_with_the_tower(worker, reads, pack, cut):
    assert_alike(worker, Fields(cut), training(pack))
    assert reads == [0] * (1 + FIELDS) + [1, 2, 3, 4, 5]


@pytest.mark.parametrize(
    "cut",
    [
        lambda ids, field: ids[:, field] * ids[:, 0] // 2,
        lambda ids, field: ids[:, (field + len(ids) // 2) % FIELDS],
        lambda ids, field: ids.add_(len(ids) % 2)[:, field].clone(),
        lambda ids, field: ids[:, field].clamp(0, 9 - 5 * (len(ids) % 2)),
    ],
)
def test_other_ids_get_their_own_rows(worker, cut):
    assert_alike(worker, Fields(cut), training(same))


def test_rows_that_were_foretold_but_not_used_are_not_touched(worker):
    model = Fields(lambda ids, field: ids[:, field] if len(ids) < 23 else ids[:1, 0])
    for table in model.tables:
        table.sparse = True

    def sparse_adam(model):
        return torch.optim.SparseAdam(model.tables.parameters(), 0.1)

    assert_alike(worker, model, training(same), sparse_adam)


def test_an_id_beyond_the_table_is_refused_though_it_was_foretold(worker):
    model = pt.convert(Fields(lambda ids, field: ids[:, field]))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    training(same)(model, optimizer)
    with pytest.raises(IndexError, match="has 50 rows"):
        training(lambda ids: ids + 45)(model, optimizer)
