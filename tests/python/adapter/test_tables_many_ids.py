"""A lookup of many ids reads and pushes each row once, and trains as in PyTorch."""

import ctypes

import numpy as np
import pytest
import torch
from tables_support import assert_alike, loop, wrap
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt
from paceline import _native, _repeats

IDS = torch.randint(50, (600, 10), generator=torch.Generator().manual_seed(0))
FLAT, DIM = IDS.flatten(), 12
OFFSETS = torch.tensor([0, 0, 7, 3000, 3000, 5999, 6000])


def training(look_up):
    def script(model, optimizer):
        seen = []
        for _ in loop(optimizer, range(3)):
            optimizer.zero_grad()
            rows = look_up(model)
            (torch.cat([rows, rows * 2], -1) / 1000).sin().mean().mul(1000).backward()
            seen.append(rows.detach() / 1000)
            optimizer.step()
        return seen

    return script


BAGS = {
    "rows": ({}, lambda it: it(IDS)),
    "offsets": ({}, lambda it: it(FLAT, OFFSETS)),
    "narrow offsets": ({}, lambda it: it(FLAT.int(), OFFSETS[:-1].int())),
    "last offset": ({"include_last_offset": True}, lambda it: it(FLAT, OFFSETS)),
    "padding": ({"padding_idx": 3}, lambda it: it(IDS)),
    "twice": ({}, lambda it: it(IDS) + it(IDS.flip(0) // 2) + it(IDS[:1])),
    "broadcast gradient": ({}, lambda it: it(IDS).sum(1, keepdim=True)),
}


@pytest.mark.parametrize("mode", ["sum", "mean"])
@pytest.mark.parametrize("form", BAGS)
def test_bags(worker, form, mode):
    options, look_up = BAGS[form]
    assert_alike(worker, nn.EmbeddingBag(50, DIM, mode=mode, **options), training(look_up))


def test_weighted_bags(worker):
    script = training(lambda it: it(IDS, per_sample_weights=IDS / 50))
    assert_alike(worker, nn.EmbeddingBag(50, DIM, mode="sum"), script)


@pytest.mark.parametrize("options", [{}, {"padding_idx": 3}, {"scale_grad_by_freq": True}])
def test_embeddings(worker, options):
    model = nn.Embedding(50, DIM, **options)
    assert_alike(worker, model, training(lambda it: it(IDS).mul_(2)))


def test_only_distinct_rows_are_read_and_pushed(worker, monkeypatch):
    def spy(method):
        def call(step, rows, **options):
            counts.append(sum(rows.counts))
            return method(step, rows, **options)

        return call

    (model, optimizer), counts = wrap(worker, nn.EmbeddingBag(50, DIM)), []
    for name in "read", "push":
        monkeypatch.setattr(paceline.Step, name, spy(getattr(paceline.Step, name)))
    training(lambda it: it(IDS))(model, optimizer)
    assert max(counts) == 50
    with torch.no_grad():
        assert_close(model(IDS), model.weight.detach()[IDS].mean(1))


def test_ids_that_were_fetched_early_are_numbered_once(worker, monkeypatch):
    def script(model, optimizer):
        is_ours = isinstance(optimizer, pt.Optimizer)
        for ids in optimizer.steps(batches, prefetch=True) if is_ours else batches:
            optimizer.zero_grad()
            model(ids).sin().mean().backward()
            optimizer.step()

    def spy(keys):
        numbered.append(keys[0])
        return number(keys)

    batches, numbered, number = [(IDS + it) % 50 for it in range(8)], [], _repeats._numbered
    monkeypatch.setattr(_repeats, "_numbered", spy)
    assert_alike(worker, nn.EmbeddingBag(50, DIM), script)
    assert numbered == [it[0, 0] for it in batches]


def test_an_overflow_in_a_sum_is_not_hidden(worker):
    model, optimizer = wrap(worker, nn.EmbeddingBag(50, DIM, mode="sum"))
    for _ in optimizer.steps([0]):
        model(IDS).backward(torch.full((len(IDS), DIM), 1e38))
        assert model.weight.grad.values.isinf().all()
        optimizer.skip()


@pytest.mark.parametrize(("places", "ends"), [([0, 2], [1, 2]), ([0, 1], [2, 1]), ([0, 1], [1, 3])])
def test_the_library_refuses_bags_that_lie_outside_their_arrays(places, ends):
    places, ends, (rows, sums) = np.int32(places), np.int64(ends), np.ones((2, 2), np.float32)
    bags = ctypes.byref(_native.Bags(places.ctypes.data, 2, ends.ctypes.data, 2))
    with pytest.raises(paceline.InvalidArgument, match="bags"):
        _native.call("sum_bags", bags, rows.ctypes.data, 1, 1, sums.ctypes.data, 2)
