"""A converted model's embeddings do all that they did before."""

import copy
import functools
import io

import pytest
import torch
from tables_support import EDITS, IDS, assert_alike, sgd, train, wrap
from torch import nn
from torch.distributed.optim import _apply_optimizer_in_backward
from torch.nn import functional
from torch.testing import assert_close

import paceline
import paceline.torch as pt

HUGE = 10**11


def small(**options):
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(6, 3, **options), nn.Linear(3, 2))


class Uses(nn.Module):
    def __init__(self, use):
        super().__init__()
        torch.manual_seed(0)  # Adam magnifies the rounding of a gradient that nearly cancels.
        self.use, self.table, self.out = use, nn.Embedding(6, 3), nn.Linear(3, 6)

    def forward(self, ids):
        return self.use(self, ids)


def test_rows_are_sparse_tables_named_as_their_parameters(worker):
    model = pt.convert(small())
    pt.Optimizer(sgd(model), model, worker)
    shapes = {name: (table.dim, table.size) for name, table in worker.tables().items()}
    shapes = {name: it for name, it in shapes.items() if not name.startswith("paceline.")}
    assert shapes == {"0.weight": (3, 0), "1.weight": (0, 6), "1.bias": (0, 2)}
    assert model[0].weight.shape == (6, 3)
    assert sum(each.numel() for each in model.parameters()) == 26
    for wrong in (6, -1):
        with pytest.raises(IndexError, match="has 6 rows"):
            model(torch.tensor([wrong]))


@pytest.mark.parametrize(
    "options", [{"padding_idx": 1}, {"scale_grad_by_freq": True}, {"dtype": torch.float32}]
)
def test_options(worker, options):
    assert_alike(worker, small(**options))


@pytest.mark.parametrize(
    "use",
    [
        lambda model, ids: model.table.weight[ids - 2],
        lambda model, ids: model.table.weight.data[ids] * model.table(ids.int()),
        lambda model, ids: (
            functional.embedding(ids, model.table.weight.detach()) * model.table(ids)
        ),
        lambda model, ids: model.table(ids) + model.table.weight.new_ones(3),
        lambda model, ids: model.table(ids) + ids[:, None].type_as(model.table.weight),
        lambda model, ids: model.table(ids) + torch.ones_like(model.table.weight)[ids],
        lambda model, ids: functional.embedding(ids, model.table.weight, padding_idx=-3),
        lambda model, ids: model.table(ids[:0]).sum() + model.table(ids[1]),
        lambda model, ids: torch.utils.checkpoint.checkpoint(model.table, ids, use_reentrant=False),
    ],
)
def test_the_weight_may_be_looked_up_directly(worker, use):
    assert_alike(worker, Uses(use))


def test_a_pretrained_table_stays_frozen_under_any_optimizer(worker):
    model = nn.Sequential(nn.Embedding.from_pretrained(torch.randn(6, 3)), nn.Linear(3, 2))
    assert_alike(worker, model, make_optimizer=lambda it: torch.optim.AdamW(it.parameters()))


def test_a_copy_of_the_model_is_plain_pytorch(worker):
    def script(model, optimizer):
        train(model, optimizer)
        file = io.BytesIO()
        torch.save(model, file)
        file.seek(0)
        copies = [copy.deepcopy(model), torch.load(file, weights_only=False)]
        train(model, optimizer)
        for each in copies:
            train(each, sgd(each), steps=1)
        return [each(IDS) for each in copies]

    assert_alike(worker, small(), script)


@pytest.mark.parametrize(
    ("kind", "options", "cause"),
    [
        (torch.optim.Adam, {}, "Adam"),
        (torch.optim.RMSprop, {}, "RMSprop"),
        (torch.optim.SGD, {"momentum": 0.9}, "momentum"),
        (torch.optim.Adagrad, {"weight_decay": 0.1}, "weight decay"),
    ],
)
def test_updating_only_a_batchs_rows_must_be_accepted(worker, kind, options, cause):
    model = pt.convert(small())
    with pytest.raises(ValueError, match=f"with {cause}, .*sparse_updates=True"):
        pt.Optimizer(kind(model.parameters(), **options), model, worker)
    assert not worker.tables()
    before = pt.convert(model, sparse_updates=["0"])[0].weight.detach().clone()
    train(model, pt.Optimizer(kind(model.parameters(), **options), model, worker))
    assert (model[0].weight != before).any(1).tolist() == [True, True, False, True, False, False]


def test_unfreezing_needs_the_same_acceptance(worker):
    model = pt.convert(small(_freeze=True))
    optimizer = pt.Optimizer(torch.optim.Adam(model.parameters()), model, worker)
    model.requires_grad_()
    with pytest.raises(ValueError, match="sparse_updates"):
        train(model, optimizer)


def test_what_cannot_be_converted_is_refused(worker):
    with pytest.raises(ValueError, match="renorm"):
        pt.convert(small(max_norm=1, norm_type=1))
    with pytest.raises(ValueError, match="not among the model's embeddings"):
        pt.convert(small(), exclude=["1"])
    with pytest.raises(ValueError, match="weights of its own"):
        pt.convert(small(), init=paceline.Constant())
    rows = torch.zeros(6, 3)
    twins = nn.ModuleList(nn.Embedding.from_pretrained(rows, freeze=False) for _ in range(2))
    with pytest.raises(ValueError, match="one memory"):
        pt.Optimizer(sgd(pt.convert(twins)), twins, worker)


def test_a_table_on_the_meta_device_may_be_larger_than_any_worker(worker, tmp_path):
    with torch.device("meta"):
        model = nn.Sequential(nn.Embedding(HUGE, 8, padding_idx=0), nn.Linear(8, 1))
    pieces = (([HUGE - index], torch.full((1, 8), index)) for index in (1, 2))
    pt.convert(model, init=paceline.Normal(), values={"0": pieces}).to_empty(device="cpu")
    model[1].reset_parameters()
    optimizer = pt.Optimizer(torch.optim.Adagrad(model.parameters(), 0.1), model, worker, **EDITS)
    ids = torch.tensor([0, HUGE - 1, HUGE - 2, *range(1, 500)])
    rows = model[0](ids).detach()
    assert rows[:3, 0].tolist() == [0, 1, 2]
    assert rows[3:].std().item() == pytest.approx(1, abs=0.1)

    plain = nn.Sequential(nn.Embedding(4, 8, padding_idx=0), copy.deepcopy(model[1]))
    plain[0].weight.data = model[0](torch.arange(4)).detach()
    train(plain, torch.optim.Adagrad(plain.parameters(), 0.1))
    train(torch.compile(model, backend="aot_eager"), optimizer)
    assert_close(model(IDS), plain(IDS))
    with pytest.raises(ValueError, match="cannot be used as one tensor"):
        model[0].weight.square()
    best, expected = model.state_dict(), model(ids)
    for _ in optimizer.steps([0]):
        optimizer.zero_grad()
        model(ids).sum().backward()
        optimizer.step()
    assert not torch.allclose(model(ids), expected)
    with optimizer.editing("best"):
        model.load_state_dict(best)
    assert_close(model(ids), expected)

    paceline.export(tmp_path / "model", worker.job)
    fresh = pt.convert(nn.Sequential(nn.Embedding(HUGE, 8, device="meta"), nn.Linear(8, 1)))
    pt.load(fresh, tmp_path / "model")
    assert_close(fresh(ids), model(ids))


@pytest.mark.parametrize(
    ("initialize", "init"),
    [
        (lambda it: nn.init.normal_(it.weight, 1, 0.1), paceline.Normal(0.1, mean=1)),
        (lambda it: it.weight.data.uniform_(-1, 1), paceline.Uniform(-1, 1)),
        (lambda it: nn.init.xavier_uniform_(it.weight), paceline.Uniform(-0.5, 0.5)),
        (lambda it: nn.init.kaiming_normal_(it.weight), paceline.Normal(0.5)),
        (lambda it: nn.init.constant_(it.weight, 2), paceline.Constant(2)),
        (lambda it: it.reset_parameters(), paceline.Normal()),
    ],
)
def test_nn_init_sets_how_the_servers_draw_rows(worker, initialize, init):
    model = pt.convert(nn.Embedding(16, 8, device="meta"))
    initialize(model)
    pt.Optimizer(sgd(model), model, worker)
    assert_close(model.weight.detach().numpy(), paceline.initial_rows("weight", 8, init, range(16)))


def test_initial_values_that_the_meta_device_lost_are_asked_for(worker):
    model = nn.Embedding(16, 8, device="meta")
    model.weight.data.normal_(std=0.01)  # It leaves no trace.
    with pytest.raises(ValueError, match="init=paceline"):
        pt.Optimizer(sgd(pt.convert(model)), model, worker)
    with pytest.raises(ValueError, match="values="):
        nn.init.trunc_normal_(model.weight)


WHOLE = {
    "a penalty": lambda model, ids: model.table(ids) + model.table.weight.square().sum(),
    "a tied layer": lambda model, ids: model.table(ids) @ model.table.weight.T,
    "a slice": lambda model, ids: model.table.weight[:2] * model.table(ids)[0],
    "one row": lambda model, ids: model.table.weight[ids[1]] * model.table(ids),
    "detached": lambda model, ids: model.table(ids) @ model.table.weight.detach().T,
    "as data": lambda model, ids: model.table(ids) @ torch.tensor(model.table.weight).T,
    "a cast": lambda model, ids: functional.embedding(ids, model.table.weight.double()),
    "in a function": lambda model, ids: Scores.apply(model.table(ids), model.table.weight),
}


class Scores(torch.autograd.Function):
    @staticmethod
    def forward(context, rows, weight):
        context.save_for_backward(rows, weight)
        return rows @ weight.T

    @staticmethod
    def backward(context, gradient):
        rows, weight = context.saved_tensors
        return gradient @ weight, gradient.T @ rows


@pytest.mark.filterwarnings("ignore:To copy construct")
def test_a_whole_table_is_refused_within_a_batch(worker):
    model, optimizer = wrap(worker, Uses(None))
    before = model.state_dict()
    for model.use in WHOLE.values():
        with pytest.raises(ValueError, match=r"can only be looked up.*exclude="):
            train(model, optimizer)
    optimizer.refresh()
    assert_close(model.state_dict(), before)


@pytest.mark.parametrize("use", ["a penalty", "in a function"])
def test_an_excluded_table_may_be_used_whole(worker, use):
    assert_alike(worker, Uses(WHOLE[use]), exclude=["table"])


def test_an_excluded_embedding_may_be_tied_to_an_output_layer(worker):
    model = Uses(lambda model, ids: model.out(model.table(ids)))
    model.out.weight = model.table.weight
    assert_alike(worker, model, exclude=["table"])


@pytest.mark.parametrize("use", ["a tied layer", "detached"])
def test_an_excluded_table_that_the_job_has_as_sparse_is_read_whole(job, use):
    """As in a job of 0.7.0, which let a loss use a converted table."""

    def adam(model):
        return torch.optim.Adam(model.parameters(), 0.1)

    def script(model, optimizer):
        train(model, optimizer)
        train(model, optimizer, ids=IDS + 2)

    model = Uses(WHOLE[use])
    with paceline.connect(job) as worker:
        first = pt.convert(copy.deepcopy(model), sparse_updates=True)
        pt.Optimizer(adam(first), first, worker)
    with paceline.connect(job) as worker:
        assert_alike(worker, model, script, adam, exclude=["table"])
        assert worker.tables()["table.weight"].dim == 3


@pytest.mark.parametrize(
    "share",
    [
        lambda weight: weight[1:3],
        lambda weight: weight.t(),
        lambda weight: weight.detach(),
        lambda weight: weight.detach().numpy(),
        nn.Embedding.from_pretrained,
    ],
)
def test_a_table_that_shares_its_memory_is_refused(worker, share):
    model = pt.convert(small())
    _other = share(model[0].weight)
    with pytest.raises(ValueError, match=r"shares the memory of 0.weight.*clone"):
        pt.Optimizer(sgd(model), model, worker)
    assert not worker.tables()
    model[0].weight.data = model[0].weight.data.clone()
    pt.Optimizer(sgd(model), model, worker)


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize("register", ["register_hook", "register_post_accumulate_grad_hook"])
def test_a_gradient_hook_on_a_table_is_refused(register, device):
    model = nn.Embedding(10, 3, device=device)
    getattr(model.weight, register)(lambda _: None)
    with pytest.raises(ValueError, match="gradient hooks"):
        pt.convert(model)


def test_a_gradient_hook_that_comes_later_is_refused_too(worker):
    model = pt.convert(small())
    with model[0].weight.register_hook(print), pytest.raises(ValueError, match="gradient hooks"):
        pt.Optimizer(sgd(model), model, worker)
    assert not worker.tables()
    pt.Optimizer(sgd(model), model, worker)
    with pytest.raises(ValueError, match="no register_hook"):
        model[0].weight.register_hook(print)


def test_an_optimizer_in_backward_must_be_given_to_the_servers(worker):
    model = nn.Embedding.from_pretrained(torch.ones(10, 3), freeze=False)
    _apply_optimizer_in_backward(torch.optim.SGD, model.parameters(), {"lr": 0.25})
    with pytest.raises(ValueError, match="optimizers_in_backward"):
        pt.Optimizer(sgd(pt.convert(model)), model, worker)
    optimizer = pt.Optimizer(pt.optimizers_in_backward(model), model, worker)
    for ids in optimizer.steps([torch.tensor([1])]):
        model(ids).sum().backward()
        optimizer.step()
    assert model(torch.tensor([0, 1]))[:, 0].tolist() == [1, 0.75]


def test_float64_is_refused(worker):
    with pytest.raises(ValueError, match="float64"):
        wrap(worker, small().double())


def test_a_model_that_has_been_run_or_compiled_is_taken_over(worker):
    model = pt.convert(small())
    compiled = torch.compile(model, backend="eager")
    kept = compiled(IDS), model(IDS)
    train(compiled, pt.Optimizer(sgd(model), compiled, worker))
    plain = small()
    train(plain, sgd(plain))
    assert_close(compiled(IDS), plain(IDS))
    assert not torch.allclose(kept[0], plain(IDS))


def test_a_table_on_the_meta_device_takes_a_whole_state_but_keeps_unborn_rows(worker):
    model = pt.convert(nn.Embedding(6, 3, device="meta"), init=paceline.Normal(), min_count=2)
    rows = torch.from_numpy(paceline.initial_rows("weight", 3, paceline.Normal(), range(6)))
    rows[4] = 7
    model.load_state_dict({"weight": rows})
    pt.Optimizer(sgd(model), model, worker)
    assert_close(model.weight.detach(), rows)
    assert paceline.observe(worker.job).snapshot().keys("weight").tolist() == [4]


@pytest.mark.parametrize("how", ["whole", "parts", "in place", "a function"])
def test_a_model_may_be_compiled_in_any_way(worker, how):
    def script(model, optimizer):
        torch.compiler.reset()
        compiled = functools.partial(torch.compile, backend="aot_eager")
        if how == "in place":
            model.compile(backend="aot_eager")
        call = {
            "whole": compiled(model),
            "parts": lambda ids, top=compiled(model[1]): top(torch.ones(3)) + model[0](ids).sum(),  # noqa: B008
            "a function": compiled(lambda ids: model[1](torch.ones(3)) + model[0](ids).sum()),
        }.get(how, model)
        train(call, optimizer)
        return call(IDS)

    assert_alike(worker, small(), script)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.skipif(not hasattr(torch.jit, "script"), reason="this PyTorch has no TorchScript")
@pytest.mark.parametrize("is_whole", [False, True])
def test_a_scripted_module_trains(worker, is_whole):
    def make():
        model = small()
        if is_whole:
            return torch.jit.script(model[1]), torch.ones(3)
        return nn.Sequential(model[0], torch.jit.script(model[1])), IDS

    (plain, inputs), (model, _) = make(), make()
    train(plain, sgd(plain), ids=inputs)
    train(*wrap(worker, model), ids=inputs)
    assert_close(model.state_dict(), plain.state_dict())


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_a_connected_model_is_neither_traced_nor_exported(worker):
    model, _ = wrap(worker, small())
    for record in filter(None, [getattr(torch.jit, "trace", None), torch.export.export]):
        with pytest.raises(paceline.Error, match=r"paceline\.torch\.load"):
            record(model, (IDS,))


def test_lookups_under_autocast_train_as_in_pytorch(worker):
    def script(model, optimizer):
        with torch.autocast("cpu", cache_enabled=not isinstance(optimizer, torch.optim.SGD)):
            train(model, optimizer)

    assert_alike(worker, small(), script)
