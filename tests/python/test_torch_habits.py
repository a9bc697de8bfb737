"""What PyTorch scripts commonly do must give PyTorch's result, or be refused."""

import copy

import pytest
import torch
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch

IDS = torch.tensor([0, 1, 1, 3])
SGD = torch.optim.SGD


class Table(paceline.torch.EmbeddingCollection):
    def __init__(self):
        super().__init__({"rows": 4})

    def forward(self, ids):
        return super().forward({"rows": ids})["rows"]


@pytest.fixture
def worker(up):
    with up(mode="lockstep", shards=1).connect("w") as worker:
        yield worker


def plain_step(model, optimizer, _):
    model(IDS).square().mean().backward()
    optimizer.step()


def assert_trains_alike(
    worker, make_optimizer, step=plain_step, top=None, dtype=torch.float32, atol=1e-5
):
    """Trains a table and `top` for four steps, on the servers and in PyTorch alone."""
    torch.manual_seed(0)
    top = top or nn.Linear(4, 1)
    ours = nn.Sequential(Table(), copy.deepcopy(top)).to(dtype)
    optimizer = paceline.torch.Optimizer(make_optimizer(ours), ours, worker)
    rows = nn.Embedding.from_pretrained(ours[0](torch.arange(4)).clone(), freeze=False)
    theirs = nn.Sequential(rows, top).to(dtype)
    reference = make_optimizer(theirs)
    for index in range(4):
        reference.zero_grad()
        step(theirs, reference, index)
    for index in optimizer.steps(range(4)):
        optimizer.zero_grad()
        step(ours, optimizer, index)
    assert_close(ours[0](torch.arange(4)), rows.weight, atol=atol, rtol=0)
    assert_close(ours[1].state_dict(), top.state_dict(), atol=atol, rtol=0)


def sgd(model):
    return SGD(model.parameters(), lr=0.1)


def test_a_gradient_scaler_unscales_rows_and_skips_an_overflow(worker):
    def step(model, optimizer, index):
        scaler = torch.amp.GradScaler("cpu")
        loss = model(IDS).square().mean() * (torch.inf if index == 1 else 1)
        scaler.scale(loss).backward()
        scaler.step(optimizer)

    assert_trains_alike(worker, sgd, step)


def test_clipping_the_optimizers_parameters_covers_rows(worker):
    def step(model, optimizer, _):
        model(IDS).square().mean().backward()
        nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 0.01)
        optimizer.step()

    assert_trains_alike(worker, sgd, step)


@pytest.mark.parametrize("frozen", [0, 1])
def test_a_frozen_module_stays_as_it_is(worker, frozen):
    def step(model, optimizer, index):
        model[frozen].requires_grad_(index >= 2)
        plain_step(model, optimizer, index)

    assert_trains_alike(worker, sgd, step)


def test_a_table_that_the_optimizer_was_not_given_stays_as_it_is(worker):
    assert_trains_alike(worker, lambda model: SGD(model[1].parameters(), lr=0.1))


def test_a_table_takes_its_own_groups_options(worker):
    def grouped(model):
        top = {"params": model[1].parameters(), "lr": 0.01, "weight_decay": 0.5}
        return torch.optim.Adagrad([top, {"params": model[0].parameters()}], lr=0.3)

    assert_trains_alike(worker, grouped)


def test_a_model_may_be_nothing_but_tables(worker):
    assert_trains_alike(worker, sgd, top=nn.Tanh())


def test_rows_follow_the_models_type(worker):
    assert_trains_alike(worker, sgd, dtype=torch.float16, atol=2**-9)


def test_float64_is_served_but_not_trained(worker):
    model = nn.Sequential(Table(), nn.Linear(4, 1))
    for part in model:
        part.double()
        with pytest.raises(ValueError, match=r"float64.*float\(\)"):
            paceline.torch.Optimizer(sgd(model), model, worker)
        part.float()
    assert not worker.tables()
    optimizer = paceline.torch.Optimizer(sgd(model), model, worker)
    served = nn.Sequential(Table(), nn.Linear(4, 1)).double()
    paceline.torch.attach(served, worker.job)
    assert_close(served(IDS), model(IDS).double(), atol=1e-5, rtol=0)
    model.double()
    with pytest.raises(ValueError, match="float64"):
        next(optimizer.steps(range(1)))


def test_tied_and_transposed_weights_keep_their_layout(worker):
    top = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    top[0].weight = top[1].weight = nn.Parameter(torch.arange(16.0).view(4, 4).T / 40)
    assert_trains_alike(worker, sgd, top=top)


def test_a_warm_up_may_start_at_zero(worker):
    def step(model, optimizer, index):
        optimizer.param_groups[0]["lr"] = 0.03 * index
        plain_step(model, optimizer, index)

    assert_trains_alike(worker, sgd, step)


def trained_adam(model):
    optimizer = torch.optim.Adam(model.parameters())
    model(torch.ones(2)).backward()
    optimizer.step()
    return optimizer


@pytest.mark.parametrize(
    ("habit", "cause"),
    [
        (lambda model, _: model.weight.data.add_(1), "weight was changed"),
        (lambda _, it: it.load_state_dict(trained_adam(nn.Linear(2, 1)).state_dict()), "has taken"),
    ],
)
def test_a_change_that_the_servers_would_not_see_is_refused(worker, habit, cause):
    def train():
        for _ in optimizer.steps(range(2)):
            model(torch.ones(2)).backward()
            optimizer.step()
            optimizer.zero_grad()
            habit(model, optimizer)

    model = nn.Linear(2, 1)
    optimizer = paceline.torch.Optimizer(torch.optim.Adam(model.parameters()), model, worker)
    with pytest.raises(ValueError, match=cause):
        train()


def test_what_a_table_cannot_hold_is_refused(worker):
    model = nn.Linear(2, 1)
    with pytest.raises(ValueError, match="has taken steps"):
        paceline.torch.Optimizer(trained_adam(model), model, worker)
    model = nn.Linear(2, 1, dtype=torch.complex64)
    with pytest.raises(ValueError, match="weight is complex"):
        paceline.torch.Optimizer(sgd(model), model, worker)
