"""A step reads once, and a wrong guess at its ids costs only time."""

from dataclasses import dataclass

import pytest
import torch
from tables_support import EDITS, assert_alike, loop, sgd
from torch import nn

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


def test_backward_gives_a_gradient_only_to_the_tables_that_it_is_asked_for(worker):
    def script(model, optimizer):
        for _ in loop(optimizer, range(3)):
            optimizer.zero_grad()
            model(torch.arange(8).view(2, FIELDS)).backward(inputs=[model.tables[1].weight])
            optimizer.step()

    assert_alike(worker, Fields(lambda ids, field: ids[:, field]), script)


@pytest.mark.parametrize("is_from_a_batch", [False, True])
def test_rows_that_are_kept_for_a_later_batch_are_refused(worker, is_from_a_batch):
    model = pt.convert(nn.Embedding(4, 1))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    kept = model(torch.arange(4))
    for batch in optimizer.steps(range(2)):
        if batch == 0 and is_from_a_batch:
            kept = model(torch.arange(4))
        if batch == 1:
            with pytest.raises(ValueError, match="outside this batch"):
                kept.sum().backward()
        optimizer.skip()


def test_a_parameter_in_no_group_is_read_only_after_an_edit(worker, monkeypatch):
    tables, read = [], paceline.Step.read
    monkeypatch.setattr(
        paceline.Step,
        "read",
        lambda step, it, **options: (
            tables.extend(getattr(it, "tables", ())),
            read(step, it, **options),
        )[1],
    )
    model, seen = nn.Sequential(nn.Linear(1, 1, bias=False), nn.Linear(1, 1)), []
    model.register_buffer("day", torch.tensor(0))
    optimizer = pt.Optimizer(sgd(model[1]), model, worker, **EDITS)
    for day in range(2):
        for _ in optimizer.steps(range(3)):
            model(torch.ones(1)).sum().backward()
            seen.append((model[0].weight.item() == 7, model.day.item()))
            optimizer.step()
        with optimizer.editing(f"day {day}"):
            model[0].weight.data.fill_(7)
            model.day += 1
    assert seen == [(False, 0)] * 3 + [(True, 1)] * 3
    assert tables.count("0.weight") == 2
