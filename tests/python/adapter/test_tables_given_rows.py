"""The rows and options that convert() is given reach the job, unless a load replaces them."""

import copy
import pickle

import pytest
import torch
from tables_support import Table, sgd
from torch import nn

import paceline
import paceline.torch as pt


def ones(count):
    return [(torch.arange(count), torch.ones(count, 1))]


def table(count, pieces=None, **options):
    model = nn.Sequential(nn.Embedding(count, 1, device="meta"))
    values = None if pieces is None else {"0": pieces}
    return pt.convert(model, init=paceline.Constant(0), values=values, **options)


def start(model, worker, **options):
    pt.Optimizer(sgd(model), model, worker, **options)
    return model(torch.arange(6)).flatten().tolist()


def test_a_second_conversion_keeps_the_options_that_it_leaves_out(worker):
    rule = paceline.RowWiseAdagrad(lr=0.5)
    model = pt.convert(table(6, ones(2), optimizer=rule, expire_after=100))
    assert start(model, worker) == [1, 1, 0, 0, 0, 0]
    stored = worker.tables()["0.weight"]
    assert (type(stored.optimizer), stored.expire_after) == (type(rule), 100)


def test_a_tied_table_takes_the_values_of_either_name_but_not_of_both(worker):
    model = nn.ModuleList(nn.Embedding(6, 1, device="meta") for _ in range(2))
    model[1].weight = model[0].weight
    with pytest.raises(ValueError, match="only once"):
        pt.convert(model, values={"0": ones(1), "1": ones(2)})
    pt.convert(model, init={"1": paceline.Constant(3)}, values={"1": ones(2)})
    pt.Optimizer(sgd(model), model, worker)
    assert model[0](torch.arange(3)).flatten().tolist() == [1, 1, 3]


@pytest.mark.parametrize("kind", [list, iter])
@pytest.mark.parametrize("is_pickled", [False, True])
def test_a_copy_has_the_values_or_is_refused(worker, kind, is_pickled):
    model = table(6, kind(ones(2)))
    model = pickle.loads(pickle.dumps(model)) if is_pickled else copy.deepcopy(model)
    if is_pickled and kind is iter:
        with pytest.raises(ValueError, match="pickled"):
            start(model, worker)
    else:
        assert start(model, worker) == [1, 1, 0, 0, 0, 0]


def test_a_grown_vocabulary_takes_only_its_new_ids_values(worker):
    model = table(3)
    pt.Optimizer(sgd(model), model, worker)
    assert start(table(6, iter(ones(5))), worker, strict=False) == [0, 0, 0, 1, 1, 0]
    assert start(table(6, iter(ones(5))), worker) == [0, 0, 0, 1, 1, 0]


@pytest.mark.parametrize("options", [{}, {"expire_after": 100}])
def test_a_load_replaces_the_values_of_the_ids_that_it_has(worker, tmp_path, options):
    with paceline.local_cluster(replicas=1) as old, paceline.connect(old) as first:
        model = table(3, [([1], [[7.0]])], **options)
        pt.Optimizer(sgd(model), model, first)
        paceline.export(tmp_path / "export", old)
    pt.load(model := table(6, iter(ones(5)), **options), tmp_path / "export", strict=False)
    assert model(torch.arange(6)).flatten().tolist() == [0, 7, 0, 1, 1, 0]
    model[0].weight.data[5] = 2
    assert start(model, worker) == [0, 7, 0, 1, 1, 2]


def test_a_model_takes_its_trained_rows_to_another_job(worker):
    model = table(6, ones(2))
    with paceline.local_cluster(replicas=1) as old, paceline.connect(old) as first:
        optimizer = pt.Optimizer(sgd(model, 1), model, first)
        for _ in optimizer.steps(range(1)):
            model(torch.tensor([1, 2])).sum().backward()
            optimizer.step()
        assert start(model, worker) == [1, 0, -1, 0, 0, 0]


def from_pieces(ids):
    return table(6, (([it], [[it + 1.0]]) for it in ids))


def collection(ids):
    ids = torch.tensor(ids, dtype=torch.int64)
    return Table(1, init=paceline.Constant(0), values={"rows": (ids, ids[:, None] + 1.0)})


@pytest.mark.parametrize("make", [from_pieces, collection])
@pytest.mark.parametrize("first", [[], [0, 1]])
def test_values_that_would_be_lost_are_refused_and_the_same_are_not(worker, make, first):
    rows = start(make(first), worker)
    with pytest.raises(ValueError, match="values= would be lost"):
        start(make([0, 2]), worker)
    assert start(make(first[::-1]), worker) == start(make([]), worker) == rows


@pytest.mark.parametrize("make", [from_pieces, collection])
def test_a_table_that_starts_anew_goes_by_its_new_values(worker, make):
    assert start(make([1]), worker, rank=0) == start(make([1]), worker) == [0, 2, 0, 0, 0, 0]
    with pytest.raises(ValueError, match="values= would be lost"):
        start(make([0]), worker, rank=0)
    paceline.drop_table("rows" if make is collection else "0.weight", worker.job)
    assert start(make([2]), worker) == start(make([2]), worker) == [0, 0, 3, 0, 0, 0]
    with pytest.raises(ValueError, match="values= would be lost"):
        start(make([1]), worker)


@pytest.mark.parametrize("first", ["own weights", "load", "load over values"])
def test_other_values_are_refused_however_the_table_began(worker, first):
    model = table(6, ones(2) if first == "load over values" else None)
    if first == "own weights":
        model = pt.convert(nn.Sequential(nn.Embedding(6, 1)))
    else:
        model.load_state_dict({"0.weight": torch.full((6, 1), 7.0)})
    rows = start(model, worker)
    with pytest.raises(ValueError, match="values= would be lost"):
        start(table(6, ones(3)), worker)
    assert start(table(6, ones(2) if first == "load over values" else None), worker) == rows


def test_the_name_of_a_start_spares_a_restart_the_reading_of_its_values(worker):
    start(table(6, ones(2)), worker, start="words")
    assert start(table(6, pieces := iter(ones(2))), worker, start="words") == [1, 1, 0, 0, 0, 0]
    assert next(pieces, None)


def cut_off(pieces):
    yield from pieces
    raise MemoryError


@pytest.mark.parametrize("is_new_layer", [False, True])
def test_a_start_that_was_cut_off_reads_the_next_ones_values_once(worker, is_new_layer):
    if is_new_layer:
        first = nn.ModuleDict({"top": nn.Linear(1, 1)})
        pt.Optimizer(sgd(first), first, worker)
    with pytest.raises(MemoryError):
        start(table(6, cut_off(ones(5))), worker, strict=False)
    assert start(table(6, iter(ones(2))), worker, strict=False) == [1, 1, 0, 0, 0, 0]


def test_a_large_growth_reads_its_values_once(worker):
    count = 2**19
    start(table(6), worker)
    start(model := table(count, iter(ones(count))), worker, strict=False)
    assert model(torch.arange(count)).flatten().tolist() == [0] * 6 + [1] * (count - 6)


@pytest.mark.parametrize("is_meta", [False, True])
def test_a_start_that_was_cut_off_leaves_no_rows_beyond_the_vocabulary(worker, tmp_path, is_meta):
    def make(count, last):
        first = table(count, ones(count)) if is_meta else nn.Sequential(nn.Embedding(count, 1))
        return pt.convert(first).extend(table(6, last))

    with pytest.raises(MemoryError):
        start(make(10, cut_off([])), worker)
    model = make(7, [])
    with pytest.raises(ValueError, match=r"left one for id 9.* `paceline table drop 0\.weight`"):
        pt.Optimizer(sgd(model), model, worker)
    paceline.drop_table("0.weight", worker.job)
    model = make(7, [])
    pt.Optimizer(sgd(model), model, worker)
    paceline.export(tmp_path / "export", worker.job)
    pt.load(loaded := make(7, []), tmp_path / "export")
    assert loaded[0](torch.arange(7)).equal(model[0](torch.arange(7)))
