"""Expiry and admission take only the rows that a user would expect."""

import pytest
import torch
from tables_support import sgd
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt


class Collection(pt.EmbeddingCollection):
    def forward(self, ids):
        return super().forward({"rows": ids})["rows"]


def train(model, optimizer, ids, steps):
    for _ in optimizer.steps(range(steps)):
        model(torch.tensor(ids)).sum().backward()
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize(
    "make",
    [
        lambda: Collection({"rows": 3}, padding_idx=0, expire_after=2),
        lambda: pt.convert(
            nn.Embedding(6, 3, padding_idx=0, device="meta"), init=paceline.Normal(), expire_after=2
        ),
        lambda: pt.convert(
            nn.Embedding.from_pretrained(torch.ones(6, 3), freeze=False, padding_idx=0),
            expire_after=2,
        ),
    ],
)
def test_the_padding_row_outlives_expiry(worker, make):
    model = make()
    optimizer = pt.Optimizer(sgd(model), model, worker)
    padding = model(torch.tensor([0])).detach()
    train(model, optimizer, [1, 2], steps=1)
    trained = model(torch.tensor([2])).detach()
    train(model, optimizer, [1], steps=8)
    assert_close(model(torch.tensor([0])), padding)
    assert not torch.equal(model(torch.tensor([2])), trained)


def test_the_padding_row_outlives_an_expiry_that_comes_amid_a_loop(worker):
    model = pt.convert(nn.Embedding.from_pretrained(torch.ones(6, 3), freeze=False, padding_idx=0))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    for at in optimizer.steps(range(20)):
        if at == 1:
            paceline.set_table("weight", worker.job, expire_after=8)
        model(torch.tensor([1])).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert_close(model(torch.tensor([0, 2])), torch.tensor([[1.0] * 3, [0.0] * 3]))


def test_a_frozen_table_is_not_left_to_expire(worker):
    rows = torch.rand(6, 3)
    model = nn.Sequential(nn.Embedding.from_pretrained(rows.clone()), nn.Linear(3, 1))
    optimizer = pt.Optimizer(sgd(pt.convert(model, expire_after=2)), model, worker)
    with pytest.raises(ValueError, match="set_table"):
        train(model, optimizer, [1], steps=8)
    paceline.set_table("0.weight", worker.job, expire_after=None)
    train(model, optimizer, [1], steps=8)
    assert_close(model[0](torch.arange(6)), rows)


def test_min_count_holds_rows_back_or_is_refused(worker):
    with pytest.raises(ValueError, match="meta"):
        pt.convert(nn.Embedding(6, 3), min_count=3)
    model = pt.convert(nn.Embedding(6, 3, device="meta"), init=paceline.Normal(), min_count=3)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    first = model(torch.tensor([1, 2])).detach()
    train(model, optimizer, [1, 2], steps=2)
    train(model, optimizer, [1], steps=2)
    assert_close(model(torch.tensor([1, 2])), first - torch.tensor([[2], [0]]))
