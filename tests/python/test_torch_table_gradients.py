"""What a script does to a table's .grad has PyTorch's result, or is refused."""

import copy
import pickle

import pytest
import torch
from torch import nn
from torch.nn.functional import normalize
from torch.nn.utils import parameters_to_vector
from torch_support import assert_alike, lockstep_job, lone_worker, loop, sgd  # noqa: F401

import paceline
import paceline.torch as pt

BATCHES = [torch.tensor([0, 4, 5, 4]), torch.tensor([6, 7, 8])]


def script_of(edit):
    def script(model, optimizer):
        seen = []
        for ids in loop(optimizer, BATCHES):
            optimizer.zero_grad()
            model(ids).square().sum().backward()
            seen.append(edit(model, ids))
            optimizer.step()
        return [each for each in seen if isinstance(each, float)]

    return script


def unit_rows(model, _):
    model.weight.grad /= model.weight.grad.norm(dim=-1, keepdim=True).clamp(min=1e-6)


def centred_rows(model, _):
    if (gradient := model.weight.grad).dim() > 1:
        gradient.sub_(gradient.mean(dim=1, keepdim=True))


def columns(model, _):
    model.weight.grad[:, 0] = 0
    model.weight.grad.mul_(torch.arange(3.0))


def masked(model, _):
    model.weight.grad[model.weight.grad.abs() > 1] = 0


def replaced(model, _):
    model.weight.grad = normalize(model.weight.grad.detach(), dim=1)


def in_lists(model, _):
    gradients = [model.weight.grad]
    torch._foreach_add_(gradients, torch._foreach_mul(gradients, 0.5))


def logged(model, _):
    flat = model.weight.grad.detach().cpu().reshape(-1)
    return float(torch.cat([flat, torch.ones(2)]).norm() + flat[flat.isfinite()].abs().max())


def second_task(model, ids):
    first = model.weight.grad.clone()
    model.zero_grad()
    model(ids).sum().backward()
    model.weight.grad.add_(first)


ALIKE = [unit_rows, centred_rows, columns, masked, replaced, in_lists, logged, second_task]
REFUSED = {
    "index_fill": lambda it, _: it.weight.grad.index_fill_(0, torch.tensor([0, 1]), 0),
    "a view's row": lambda it, _: it.weight.grad.detach()[0].zero_(),
    "narrow": lambda it, _: it.weight.grad.narrow(0, 0, 2).zero_(),
    "turned": lambda it, _: it.weight.grad.t()[:, 0].zero_(),
    "a row's norm": lambda it, _: it.weight.grad.norm(dim=1)[1],
    "a mask by place": lambda it, _: it.weight.grad.mul_(torch.arange(3.0)[:, None]),
    "a product by place": lambda it, _: it.weight.grad.copy_(it.weight.grad * torch.eye(3)),
    "a turned mean": lambda it, _: it.weight.grad.t().mean(1),
    "a count of zeros": lambda it, _: (it.weight.grad == 0).sum(),
    "a count of idle rows": lambda it, _: (it.weight.grad.norm(dim=1) < 1e-8).count_nonzero(),
    "a joined count": lambda it, _: (joined(it.weight.grad) == 0).float().sum(),
    "a turned place": lambda it, _: it.weight.grad.t().flatten().argmax(),
    "coalesce": lambda it, _: it.weight.grad.coalesce(),
    "other rows": lambda it, ids: second_task(it, ids + 1),
}


@pytest.mark.parametrize("edit", ALIKE)
def test_what_treats_each_row_by_itself_is_as_in_pytorch(worker, edit):
    assert_alike(worker, nn.Embedding(10, 3), script_of(edit))


PLACES = [
    lambda it: it.abs().sum(1).nonzero().sum(),
    lambda it: torch.where(it.abs().sum(1) > 0)[0].sum(),
    lambda it: it.nonzero(as_tuple=True)[0].sum(),
    lambda it: it.argwhere().prod(1).sum(),
    lambda it: it.flatten().nonzero().sum(),
    lambda it: len(it.isnan().nonzero()),
    lambda it: it.abs().argmax(),
    lambda it: it.abs().argmin(),
    lambda it: it.argmax(0).sum(),
    lambda it: it.norm(dim=1).topk(1).indices,
    lambda it: it.abs().topk(1, 0).indices.sum(),
    lambda it: it.abs().flatten().topk(k=3, largest=False).values.sum(),
    lambda it: it.abs().flatten().topk(2).indices.sum(),
]
STATISTICS = [
    lambda it: it.mean(),
    lambda it: it.data.std(),
    lambda it: torch.var(it, dim=0)[1],
    lambda it: it.var(False),
    lambda it: it.mean(0).sum(),
    lambda it: it.mean(1).mean(),
    lambda it: it.sum(0).mean(),
    lambda it: it.detach().view(-1).abs().median(),
    lambda it: it.abs().quantile(0.9),
    lambda it: (it == 0).float().mean(),
    lambda it: it.clone().add_(1).exp().mean(),
    lambda it: it.norm(dim=1).min(),
    lambda it: it.abs().max(dim=0).indices.sum(),
    lambda it: torch.max(it, it * 2).mean(),
    lambda it: it.t().mean(),
    lambda it: it.histc(3, -9, 9)[1],
    lambda it: it[it != 0].abs().mean(),
    lambda it: it.view(len(it), -1).norm(dim=1).mean(),
    lambda it: it.reshape(it.numel()).std(),
    lambda it: torch._foreach_add([it * 2, it], 1)[1].mean(),
    lambda it: it.abs().max(dim=1).values.mean(),
    lambda it: it.numel() - it.isfinite().sum(),
    lambda it: it.square().sum().sqrt(),
    lambda it: it[it != 0].exp().sum(),
    lambda it: joined(it).abs().mean(),
    lambda it: joined(it).cpu().std(),
    lambda it: (joined(it) == 0).float().mean(),
    lambda it: joined(it).numel() - joined(it).isfinite().sum(),
    lambda it: joined(it).abs_().add_(1).min(),
    lambda it: (joined(it) ** 2 / 2).quantile(torch.tensor(0.9)),
    lambda it: joined(it).histc(3, -9, 9)[1],
    lambda it: joined(it.norm(dim=1)).mean(),
    lambda it: joined(it[it != 0]).mean(),
    lambda it: joined(it) @ joined(it),
    lambda it: torch.cat([it.flatten()]) @ it.flatten(),
    lambda it: joined(it)[:2].mean(),
    lambda it: pickle.loads(pickle.dumps(copy.deepcopy(joined(it)))).norm(),
    lambda it: parameters_to_vector([it]).mean(),
    lambda it: (it != 0).sum(),
    lambda it: it.numel() - (~it.isnan()).sum(),
    lambda it: (it * torch.nan).isnan().sum() > 0,
    lambda it: (it * torch.nan).sum().isnan(),
    lambda it: (it.square() + 0.01).sum().sqrt(),
    lambda it: (it.square().sum(1) + 0.01).sqrt().nansum(),
    lambda it: (it + 0.5).sum(0, keepdim=True).norm(),
    lambda it: (it.t() + 0.5).sum(),
    lambda it: (joined(it).abs() + 0.01).log().sum(0),
    *PLACES,
    lambda it: torch.where(it > 0, it, 0).mean(),
    lambda it: it.abs().argmax(1).float().mean(),
    lambda it: it.abs().flatten().max(0).indices,
    lambda it: it.topk(2).values.mean(),
    lambda it: it.mul_(0.5).mean(),
]


def joined(gradient):
    return torch.cat([torch.ones(2), gradient.flatten(), 2 * gradient.view(-1)])


@pytest.mark.parametrize("is_large", [False, True])
def test_a_statistic_counts_the_rows_that_were_not_looked_up(worker, monkeypatch, is_large):
    statistics = PLACES if is_large else STATISTICS
    if is_large:
        monkeypatch.setattr("paceline.torch._absent_rows._MOST_WEIGHTS", 9)

    def script(model, optimizer):
        seen = []
        for ids in loop(optimizer, [*BATCHES, torch.tensor([2])]):
            optimizer.zero_grad()
            model(ids).square().sum().backward()
            seen.append([float(statistic(model.weight.grad)) for statistic in statistics])
            optimizer.step()
        return seen

    assert_alike(worker, nn.Embedding(10, 3), script)


def test_a_vast_table_has_a_mean_and_extremes_but_no_median(worker):
    model = pt.convert(nn.Embedding(10**9, 2, device="meta"), init=paceline.Normal(1))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    for ids in optimizer.steps([torch.tensor([7])]):
        model(ids).sum().backward()
        gradient = model.weight.grad
        assert [gradient.mean() * 10**9, gradient.min(), gradient.max()] == pytest.approx([1, 0, 1])
        assert gradient.nonzero().tolist() == [[7, 0], [7, 1]]
        with pytest.raises(ValueError, match="only the rows that were looked up"):
            gradient.median()
        optimizer.step()


@pytest.mark.parametrize("edit", REFUSED)
def test_what_goes_by_a_rows_place_is_refused(worker, edit):
    model = pt.convert(nn.Embedding(10, 3))
    with pytest.raises(ValueError, match="only the rows that were looked up"):
        script_of(REFUSED[edit])(model, pt.Optimizer(sgd(model), model, worker))


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize("register", ["register_hook", "register_post_accumulate_grad_hook"])
def test_a_hook_from_before_the_conversion_is_refused(worker, register, device):
    model = nn.Embedding(10, 3, device=device)
    getattr(model.weight, register)(lambda _: None)
    pt.convert(model)
    with pytest.raises(ValueError, match="gradient hooks"):
        pt.Optimizer(sgd(model), model, worker)
    assert not worker.tables()


@pytest.mark.parametrize("kind", [torch.optim.Adam, torch.optim.AdamW, torch.optim.Adagrad])
def test_a_parameter_that_misses_gradients_counts_its_own_steps(worker, kind):
    def script(model, optimizer):
        for step in loop(optimizer, range(9)):
            optimizer.zero_grad()
            model[0].bias.requires_grad_(step > 3)
            model[step % 3 == 2](torch.ones(2)).square().sum().backward()
            optimizer.step()

    options = {"lr_decay": 0.5} if kind is torch.optim.Adagrad else {}
    branches = nn.ModuleList([nn.Linear(2, 2), nn.Linear(2, 2)])
    assert_alike(worker, branches, script, lambda it: kind(it.parameters(), 0.1, **options))
