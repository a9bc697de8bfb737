"""A model that is loaded from exports predicts as the trainer's did."""

import io

import pytest
import torch
from safetensors.torch import load_file
from tables_support import IDS, Table, loop, sgd, train
from torch import nn
from torch.fx.experimental.proxy_tensor import make_fx
from torch.nn import functional
from torch.testing import assert_close

import paceline
import paceline.torch as pt

HUGE = 10**11
SOME_UNSEEN = torch.arange(12).view(6, 2)


class Bags(pt.EmbeddingBagCollection):
    def __init__(self):
        super().__init__({"rows": 4}, padding_idx=1, init=paceline.Constant(0.5))

    def forward(self, ids):
        return super().forward({"rows": ids})["rows"]


TABLES = {
    "collection": lambda: Table(init=paceline.Uniform(-0.1, 0.3, seed=2**63)),
    "bags": Bags,
    "converted": lambda: nn.EmbeddingBag(12, 4),
    "meta": lambda: nn.Embedding(12, 4, device="meta"),
    "huge": lambda: nn.Embedding(HUGE, 4, device="meta"),
    "huge bags": lambda: nn.EmbeddingBag(HUGE, 4, padding_idx=1, device="meta"),
}


def make(table="collection"):
    model = nn.Sequential(TABLES[table](), nn.Linear(4, 2), nn.BatchNorm1d(2))
    return pt.convert(model, init=paceline.Normal() if model[0].weight.is_meta else None)


def train_on(ids, model, optimizer):
    for _ in loop(optimizer, range(3)):
        optimizer.zero_grad()
        model.train()(ids).sin().mean().backward()
        optimizer.step()


@pytest.mark.parametrize("table", TABLES)
def test_a_loaded_model_passes_torch_export(worker, tmp_path, table):
    model, fresh = make(table), make(table)
    optimizer = pt.Optimizer(sgd(model), model, worker)
    train_on(SOME_UNSEEN[:2], model, optimizer)
    paceline.export(tmp_path / "base", worker.job)
    train_on(SOME_UNSEEN[1:4], model, optimizer)
    paceline.export(tmp_path / "more", worker.job, since=tmp_path / "base")
    assert load_file(tmp_path / "base")["1.weight"].shape == (2, 4)

    pt.load(fresh, tmp_path / "base", tmp_path / "more")
    expected = model.eval()(SOME_UNSEEN)
    assert_close(fresh.eval()(SOME_UNSEEN), expected)
    any_batch = [{0: torch.export.Dim.AUTO}]
    for strict in (False, True):
        file, example = io.BytesIO(), (SOME_UNSEEN[:3],)
        program = torch.export.export(fresh, example, dynamic_shapes=any_batch, strict=strict)
        torch.export.save(program, file)
        assert_close(torch.export.load(file).module()(SOME_UNSEEN), expected)


class Own(nn.Embedding):
    def forward(self, ids):
        return super().forward(ids % self.weight.shape[0])


USES = {
    "a subclass": lambda table, ids: table(ids),
    "a function": lambda table, ids: functional.embedding(ids, table.weight.detach()),
    "bags": lambda table, ids: functional.embedding_bag(ids, table.weight, padding_idx=1),
    "an index": lambda table, ids: table.weight[ids - 1] + ids.sum().type_as(table.weight),
    "an index and columns": lambda table, ids: table.weight[ids, :2],
    "index_select": lambda table, ids: table.weight.index_select(0, ids[0]),
    "torch.index_select": lambda table, ids: torch.index_select(table.weight, 0, ids[0]),
    "torch.embedding": lambda table, ids: torch.embedding(table.weight, ids),
    "its device": lambda table, ids: table(ids.to(next(table.parameters()).device)),
    "a penalty on rows": lambda table, ids: ids + sum(it.abs().sum() for it in table.parameters()),
    "a name": lambda table, ids: dict(table.named_parameters())["weight"][ids],
    "all rows": lambda table, ids: table(ids) @ table.weight.T @ (2 * table.weight),
    "normalized rows": lambda table, ids: functional.normalize(table.weight)[ids],
}


class User(nn.Module):
    def __init__(self, rows, use="a subclass"):
        super().__init__()
        self.table, self.use = Own(rows, 4, device="meta"), USES[use]
        pt.convert(self, init=paceline.Normal(), expire_after=1000)

    def forward(self, ids):
        return self.use(self.table, ids)


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("rows", [12, HUGE])
@pytest.mark.parametrize("use", USES)
def test_a_program_follows_any_use_of_a_table_and_holds_none(worker, tmp_path, use, rows, strict):
    model, fresh, file = User(rows), User(rows, use), io.BytesIO()
    train_on(SOME_UNSEEN[:2], model, pt.Optimizer(sgd(model), model, worker))
    paceline.export(tmp_path / "model", worker.job)
    pt.load(fresh, tmp_path / "model")
    weight = fresh.table.weight
    if rows != HUGE:
        weight.data[2] = 7
    if use.endswith("rows") and rows == HUGE:
        with pytest.raises(Exception, match=None if strict else "cannot be used as one tensor"):
            torch.export.export(fresh, (SOME_UNSEEN,), strict=strict)
    else:
        program = torch.export.export(fresh, (SOME_UNSEEN.flip(0),), strict=strict)
        assert not program.state_dict
        assert {type(it) for it in program.constants.values()} == {torch.Tensor}
        torch.export.save(program, file)
        assert_close(torch.export.load(file).module()(SOME_UNSEEN), fresh(SOME_UNSEEN))
    assert next(fresh.parameters()) is weight is fresh.table.weight


class Penalized(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(nn.Embedding(12, 4, device="meta"), nn.Linear(4, 1))
        pt.convert(self, init=paceline.Normal(), expire_after=1000)

    def forward(self, ids):
        return self.layers(ids) + sum(it.square().sum() for it in self.parameters())


@pytest.mark.parametrize("strict", [False, True])
def test_a_program_sums_over_tables_and_dense_weights(worker, tmp_path, strict):
    model, fresh = Penalized(), Penalized()
    pt.Optimizer(sgd(model), model, worker)
    paceline.export(tmp_path / "model", worker.job)
    pt.load(fresh, tmp_path / "model")
    program = torch.export.export(fresh, (SOME_UNSEEN,), strict=strict)
    assert set(program.state_dict) == {"layers.1.weight", "layers.1.bias"}
    assert_close(program.module()(SOME_UNSEEN), fresh(SOME_UNSEEN))


@pytest.mark.parametrize("table", ["collection", "meta", "huge"])
def test_a_loaded_model_starts_a_new_job(worker, tmp_path, table):
    model, fresh = make(table), make(table)
    optimizer = pt.Optimizer(sgd(model), model, worker)
    train_on(SOME_UNSEEN[:2], model, optimizer)
    paceline.export(tmp_path / "model", worker.job)
    train_on(SOME_UNSEEN[1:4], model, optimizer)
    pt.load(fresh, tmp_path / "model")
    with paceline.local_cluster(replicas=1, spares=0) as job, paceline.connect(job) as other:
        train_on(SOME_UNSEEN[1:4], fresh, pt.Optimizer(sgd(fresh), fresh, other))
        assert_close(fresh.eval()(SOME_UNSEEN), model.eval()(SOME_UNSEEN))


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.int64, torch.int16])
def test_a_plain_reader_gets_the_models_shapes_and_types(worker, tmp_path, dtype):
    exact = torch.cat([torch.arange(-40, 40) / 2, torch.logspace(-9, 4.5, 20_000)])

    def typed():
        model = nn.Sequential(nn.Embedding(12, 4), nn.BatchNorm1d(2))
        model.temperature = nn.Parameter(torch.ones(()))
        model.register_buffer("level", torch.zeros(len(exact), dtype=dtype))
        return model

    model = typed()
    optimizer = pt.Optimizer(sgd(model), model, worker, buffers={"level": "mean"})
    paceline.export(tmp_path / "base", worker.job)
    train_on(SOME_UNSEEN, model, optimizer)
    worker.assign({"level": exact.numpy()})
    optimizer.refresh()
    paceline.export(tmp_path / "more", worker.job, since=tmp_path / "base")
    paceline.export(tmp_path / "same", worker.job, since=tmp_path / "more")
    paceline.export(tmp_path / "full", worker.job)
    expected, full = model.state_dict(), load_file(tmp_path / "full")
    assert_close({name: full[name] for name in expected}, expected, rtol=0, atol=0)
    assert_close(load_file(tmp_path / "more")["level"], expected["level"], rtol=0, atol=0)
    for names in ["full"], ["base", "more", "same"]:
        paths = [tmp_path / it for it in names]
        pt.load(fresh := typed(), *paths)
        assert_close(fresh.state_dict(), expected, rtol=0, atol=0)
        with paceline.load_export(*paths) as export:
            assert export.read({"level": None})["level"].tolist() == exact.tolist()


def test_an_export_that_does_not_fit_is_refused(worker, tmp_path):
    model, path = nn.Sequential(Table(), nn.Linear(4, 1)), tmp_path / "model"
    train(model, pt.Optimizer(sgd(model), model, worker))
    paceline.export(path, worker.job)
    for fill, source in ((pt.load, path), (pt.attach, worker.job), (pt.follow, worker.job)):
        grown = nn.Sequential(Table(), nn.Linear(4, 1), nn.Linear(1, 1))
        with pytest.raises(ValueError, match=r"no tables for \['2.weight', '2.bias'\]"):
            fill(grown, source)
        fill(grown, source, strict=False)
        assert_close(grown(IDS), grown[2](model(IDS)))
    with pytest.raises(ValueError, match="connected to a job"):
        pt.load(model, path)
    with pytest.raises(ValueError, match="does not fit"):
        pt.load(nn.Sequential(Table(), nn.Linear(4, 2)), path)
    with pytest.raises(ValueError, match="does not fit"):
        pt.load(nn.Sequential(Table(), nn.Linear(1, 4, bias=False)), path)


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_a_table_that_is_too_short_for_the_export_is_refused(worker, tmp_path, device):
    model = pt.convert(nn.Embedding(12, 4))
    pt.Optimizer(sgd(model), model, worker)
    paceline.export(tmp_path / "model", worker.job)
    with pytest.raises(ValueError, match=r"shape \(11, 4\), not shape \(12, 4\)"):
        pt.load(pt.convert(nn.Embedding(11, 4, device=device)), tmp_path / "model")


LOOKUPS = {
    "the module": lambda table, ids: table(ids),
    "a function": lambda table, ids: functional.embedding(ids, table.weight),
    "bags": lambda table, ids: functional.embedding_bag(ids[None], table.weight),
    "an index": lambda table, ids: table.weight[ids],
    "index_select": lambda table, ids: table.weight.index_select(0, ids),
}


class Looker(nn.Module):
    def __init__(self, rows, use="the module", **options):
        super().__init__()
        self.table, self.use = nn.Embedding(rows, 2, device="meta"), LOOKUPS[use]
        pt.convert(self, **{"init": paceline.Normal()} | options)

    def forward(self, ids):
        return self.use(self.table, ids)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("rows", "options"),
    [(10, {"min_count": 2}), (10, {"expire_after": 9, "init": paceline.Constant(1)}), (HUGE, {})],
)
def test_a_program_refuses_ids_beyond_its_table(worker, tmp_path, rows, options):
    train(model := Looker(rows, **options), pt.Optimizer(sgd(model), model, worker))
    paceline.export(tmp_path / "model", worker.job)
    good = torch.tensor([0, rows - 1])
    for use in LOOKUPS:
        pt.load(fresh := Looker(rows, use, **options), tmp_path / "model")
        exported = [torch.export.export(fresh, (good,), strict=it) for it in (False, True)]
        programs = [fresh, *(it.module() for it in exported)]
        if use == "the module":
            programs.append(exported[0].run_decompositions().module())
            programs.append(torch.compile(fresh, backend="aot_eager"))
            if hasattr(torch.jit, "trace"):
                programs.append(torch.jit.trace(fresh, good, check_trace=False))
        for program in programs:
            assert_close(program(good), fresh(good))
            for bad in rows, -rows - 1, -1 - rows * (use == "an index"):
                with pytest.raises((IndexError, RuntimeError), match=r"out of range|has \d+ rows"):
                    program(torch.tensor([0, bad]))
    pt.load(fresh := Looker(rows, **options), tmp_path / "model")
    with pytest.raises(ValueError, match="ids must be integers"):
        torch.export.export(fresh, (good.float(),))


@pytest.mark.parametrize("table", ["meta", "huge", "huge bags"])
def test_a_meta_table_is_served_without_convert(worker, tmp_path, table):
    train_on(SOME_UNSEEN[:2], model := make(table), pt.Optimizer(sgd(model), model, worker))
    paceline.export(tmp_path / "model", worker.job)
    for fill, source in (
        (pt.load, tmp_path / "model"),
        (pt.attach, worker.job),
        (pt.follow, worker.job),
    ):
        served = nn.Sequential(TABLES[table](), nn.Linear(4, 2), nn.BatchNorm1d(2))
        reader = fill(served, source)
        assert_close(served.eval()(SOME_UNSEEN), model.eval()(SOME_UNSEEN))
    reader.close()


@pytest.mark.parametrize("connect", [pt.attach, pt.follow])
@pytest.mark.parametrize("part", [slice(None), 0])
@pytest.mark.parametrize(
    "trace", [lambda it: torch.export.export(it, (IDS,)), lambda it: make_fx(it)(IDS)]
)
def test_a_connected_table_is_not_traced(worker, connect, part, trace):
    """The program would have no rows once it is saved, or only those of its example."""
    trained, served = (nn.Sequential(nn.Embedding(9, 2), nn.Linear(2, 1)) for _ in range(2))
    pt.Optimizer(sgd(trained), pt.convert(trained), worker)
    with connect(served, worker.job).snapshot():
        for model in trained, served:
            with pytest.raises(paceline.Error, match=r"paceline\.export\(path\)"):
                trace(model[part])
        assert_close(served(IDS), trained(IDS))
