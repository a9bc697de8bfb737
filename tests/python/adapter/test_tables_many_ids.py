"""A lookup of many ids reads and pushes each row once, and trains as in PyTorch."""

import ctypes
from functools import partial

import numpy as np
import pytest
import torch
from tables_support import DEVICE, assert_alike, loop, needs_gpu, wrap
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt
from paceline import _native, _repeats
from paceline.torch.tables.distinct import by_sorting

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


@pytest.mark.parametrize("number", [_repeats.by_hashing, partial(by_sorting, torch.device(DEVICE))])
def test_distinct_keys_come_in_the_order_that_moves_no_row(worker, number):
    random, ends = np.random.default_rng(0), [-(2**63), -1, 0, 1, 2**63 - 1]
    tables = [random.choice(ends, 100), np.full(7, -1), random.integers(-50, 50, 40_000)]
    found = number(worker._shards, list(zip("abc", tables, strict=True)))
    for name, keys, (distinct, places) in zip("abc", tables, found, strict=True):
        np.testing.assert_array_equal(np.sort(distinct), np.unique(keys))
        np.testing.assert_array_equal(distinct[places.tolist()], keys)
        assert worker.order(worker.sparse(name, 1), distinct).tolist() == [*range(len(distinct))]


class Wide(nn.Module):
    """Its ids, rows and tower are all large enough to cross through pinned memory."""

    def __init__(self):
        super().__init__()
        self.rows = nn.ModuleList(nn.Embedding(it, 32, padding_idx=1) for it in (5, 3000, 9000))
        self.bags, self.few = nn.EmbeddingBag(9000, 32), nn.Embedding(9000, 32)
        self.top = nn.Sequential(nn.Linear(128, 1024), nn.Tanh(), nn.Linear(1024, 1))

    def forward(self, ids):
        rows = [it(ids[:, at] % it.num_embeddings) for at, it in enumerate(self.rows)]
        return self.top(torch.cat([*rows, self.bags(ids[:, 3:]) + self.few(ids[:1, 0])], 1))


@needs_gpu
@pytest.mark.parametrize("prefetch", [False, True])
def test_large_steps_on_a_gpu_that_lags_behind_the_host(worker, prefetch):
    def script(model, optimizer):
        is_ours = isinstance(optimizer, pt.Optimizer)
        for ids in optimizer.steps(batches, prefetch=prefetch) if is_ours else batches:
            optimizer.zero_grad()
            torch.cuda._sleep(10**7)
            loss = (model(ids) - 1).square().mean()
            torch.cuda._sleep(10**7)
            loss.backward()
            optimizer.step()

    def optimizer_of(model):
        top, tables = model.top.parameters(), [*model.rows, model.bags, model.few]
        groups = [{"params": top, "lr": 0.002}, {"params": [it.weight for it in tables]}]
        return torch.optim.SGD(groups, 1)

    torch.manual_seed(0)
    batches = list(torch.randint(9000, (6, 8192, 8)).cuda())
    assert_alike(worker, Wide().cuda(), script, optimizer_of)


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

    def spy(keys, *rest):
        numbered.append(keys[0])
        return number(keys, *rest)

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
