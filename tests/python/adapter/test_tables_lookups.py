"""Within a batch a table takes the listed lookups, of any number of ids, and refuses the rest."""

import copy
import warnings

import numpy as np
import pytest
import torch
from tables_support import IDS, Table, assert_alike, loop, sgd, train, wrap
from torch import nn
from torch.nn import functional
from torch.testing import assert_close

import paceline
import paceline.torch as pt
from paceline._cuts import Cut, Search

OFFSETS = torch.tensor([0, 3, 3, 4])


def jagged(values=IDS):
    return torch.nested.nested_tensor_from_jagged(values, OFFSETS)


def training(look_up):
    def script(model, optimizer):
        seen = []
        for _ in loop(optimizer, range(2)):
            optimizer.zero_grad()
            rows = look_up(model)
            rows.sin().sum().backward()
            seen.append(rows.detach())
            optimizer.step()
        return seen

    return script


LOOKUPS = {
    "jagged": lambda it: it(jagged()).values(),
    "jagged by name": lambda it: (it(input=jagged()) * jagged(IDS[:, None] + 1.0)).values(),
    "index_select": lambda it: it.weight.index_select(0, IDS),
    "index_select by name": lambda it: torch.index_select(input=it.weight, dim=-2, index=IDS.int()),
    "index_select of one id": lambda it: it.weight.index_select(0, IDS[1]),
    "torch.embedding": lambda it: torch.embedding(it.weight, IDS, 1, True),
    "a list": lambda it: it.weight[[1, -1]],
    "an array": lambda it: it.weight[np.array([[1], [-1]])],
    "all columns": lambda it: it.weight[IDS, :] + it.weight[IDS, ...],
    "some columns": lambda it: it.weight[IDS.view(2, 2), 1:],
    "one column": lambda it: it.weight[IDS, 0],
}


@pytest.mark.parametrize("how", LOOKUPS)
def test_a_lookup_trains_as_in_pytorch(worker, how):
    assert_alike(worker, nn.Embedding(5, 3), training(LOOKUPS[how]))


@pytest.mark.parametrize(
    ("mode", "weights"), [("mean", None), ("max", None), ("sum", torch.arange(4.0))]
)
def test_jagged_bags_train_as_in_pytorch(worker, mode, weights):
    def look_up(model):
        return model(jagged(), per_sample_weights=None if weights is None else jagged(weights))

    assert_alike(worker, nn.EmbeddingBag(5, 3, mode=mode, padding_idx=0), training(look_up))


def test_collections_take_jagged_ids(worker):
    values = torch.randn(5, 3)
    rows = pt.EmbeddingCollection({"a": 3}, values={"a": values})
    bags = pt.EmbeddingBagCollection({"b": 3}, values={"b": values})
    wrap(worker, nn.ModuleList([rows, bags]))
    assert_close(rows({"a": jagged()})["a"].unbind(), values[IDS].split([3, 0, 1]))
    assert_close(bags({"b": jagged()})["b"], functional.embedding_bag(jagged(), values))


def test_served_models_take_jagged_ids(worker, tmp_path):
    def make():
        return pt.convert(nn.Embedding(10**11, 2, device="meta"), init=paceline.Normal())

    train(*wrap(worker, model := make()))
    paceline.export(tmp_path / "model", worker.job)
    for fill, source in (pt.load, tmp_path / "model"), (pt.attach, worker.job):
        fill(served := make(), source)
        assert_close(served(jagged()).values(), model(IDS))


def test_a_copy_of_a_trained_embedding_has_its_own_forward(worker):
    model, _ = wrap(worker, nn.Embedding(5, 3))
    assert "forward" not in vars(copy.deepcopy(model))


@pytest.mark.parametrize(
    "use",
    [
        lambda it: it[1],
        lambda it: it[:2],
        lambda it: it[IDS, IDS % 3],
        lambda it: it[[True] * 5],
        lambda it: it.index_select(1, IDS[:1]),
        lambda it: it.sum(),
        lambda it: functional.embedding(jagged(), it),
    ],
)
def test_any_other_use_within_a_batch_is_refused_with_the_list(worker, use):
    model, optimizer = wrap(worker, nn.Embedding(5, 3))
    for _ in optimizer.steps([0]):
        with pytest.raises(ValueError, match=r"only be looked up: by its module.*index_select"):
            use(model.weight)
        optimizer.skip()


def test_an_id_beyond_the_table_is_refused_by_every_lookup(worker):
    model, _ = wrap(worker, nn.Embedding(3, 3))
    for how in "jagged", "index_select", "torch.embedding", "all columns":
        with pytest.raises(IndexError, match="has 3 rows"):
            LOOKUPS[how](model)


def test_a_truth_value_is_no_column(worker):
    model, _ = wrap(worker, nn.Embedding(5, 3))
    assert_close(model.weight[IDS, True], model.weight.detach()[IDS, True])


def test_repeated_ids_do_not_count_towards_the_limit_of_a_step(worker):
    ids = torch.arange(2**14 + 2).remainder(3) - 1  # With rows of 64 KiB, just over 1 GiB.
    model, optimizer = wrap(worker, Table(2**14, init=paceline.Constant(1)), lr=1)
    for _ in optimizer.steps([ids], prefetch=True):
        rows = model(ids)
        assert rows.shape == (len(ids), 2**14)
        rows.backward((ids + 2.0)[:, None].expand_as(rows))
        del rows
        optimizer.step()
    with torch.no_grad():
        assert_close(model(ids)[:, -1], 1 - (ids + 2.0) * len(ids) / 3)


def test_summed_ids_train_as_in_pytorch(worker, monkeypatch):
    def look_up(model):
        return model[0](IDS) * model[0](IDS.flip(0)) + model[1](IDS)

    monkeypatch.setattr("paceline.torch.tables.gradient._MANY_FLOATS", 0)
    model = nn.ModuleList([nn.Embedding(5, 3, padding_idx=0), nn.Embedding(4, 1)])
    assert_alike(worker, model, training(look_up))


@pytest.mark.parametrize("shape", [(2,), (2, 1), (1, 2)])
def test_crossed_ids_warn_of_nothing(worker, shape):
    class Cross(Table):
        def forward(self, ad, site):
            return super().forward(ad ^ site)

    ad, site = torch.tensor([2**63 - 2, 7]).view(shape), torch.tensor([-1, 3]).view(shape)
    model = Cross()
    optimizer = pt.Optimizer(sgd(model), model, worker)
    with warnings.catch_warnings():
        warnings.simplefilter("error", RuntimeWarning)
        for _ in optimizer.steps(range(5)):
            model(ad, site).sum().backward()
            optimizer.step()


@pytest.mark.parametrize(
    ("cut", "is_found"),
    [
        (lambda it: it, True),
        (lambda it: it % 1000, True),
        (lambda it: it + 5, True),
        (lambda it: it[:, 1], True),
        (lambda it: it * 3, False),
    ],
)
def test_the_search_for_ids_tries_only_a_few_inputs_for_each_table(monkeypatch, cut, is_found):
    inputs = list(np.random.default_rng(0).integers(2**40, size=(300, 8, 2)))
    tries, apply = [], Cut.apply
    monkeypatch.setattr(Cut, "apply", lambda *it: tries.append(it) or apply(*it))
    search = Search(inputs)
    cuts = [search.cut_for(cut(it).ravel(), 1000) for it in inputs]
    assert [it and it.source for it in cuts] == [at if is_found else None for at in range(300)]
    assert len(tries) <= 2 * len(inputs)
