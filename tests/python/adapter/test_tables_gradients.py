"""A table's .grad has ids, values, a norm and zero_(). All else that could mislead is refused."""

from contextlib import nullcontext

import pytest
import torch
from tables_support import Table, assert_alike, is_ours, loop, wrap
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt

BATCHES = [torch.tensor([0, 4, 5, 4]), torch.tensor([6, 7, 8])]
MEASURES = [
    lambda it: it.norm(),
    lambda it: it.data.norm(2),
    lambda it: it.detach().norm(p=1),
    lambda it: it.norm(0),
    lambda it: torch.norm(it, torch.inf),
    lambda it: torch.linalg.vector_norm(it, ord=3),
    lambda it: nn.utils.get_total_norm([it, torch.ones(2)]),
    lambda it: torch.tensor(it.shape),
]
REFUSED = {
    "scaling": lambda it: it.mul_(0.5),
    "clamping": lambda it: it.data.clamp_(-1, 1),
    "a row": lambda it: it[3],
    "index_fill": lambda it: it.index_fill_(0, torch.tensor([0, 1]), 0),
    "a copy": lambda it: it.clone(),
    "as data": torch.tensor,
    "NumPy": lambda it: it.numpy(),
    "a mean": lambda it: it.mean(),
    "a count of zeros": lambda it: (it == 0).sum(),
    "a count of finite values": lambda it: it.isfinite().sum(),
    "the largest": lambda it: it.abs().flatten().topk(5),
    "places": lambda it: it.nonzero(),
    "each row's norm": lambda it: it.norm(dim=1),
    "each row's norm, by place": lambda it: it.norm(2, 1),
    "the least size": lambda it: it.norm(-torch.inf),
    "a norm with an epsilon": lambda it: (it.square() + 1e-12).sum().sqrt(),
    "joining": lambda it: torch.cat([torch.ones(2), it.flatten()]).argmax(),
    "adding it": lambda it: torch.zeros(10, 3).add_(it),
    "in lists": lambda it: torch._foreach_mul_([it], 0.5),
}


def test_a_gradient_has_pytorchs_norms_ids_and_values(worker):
    def script(model, optimizer):
        seen = []
        for ids in loop(optimizer, BATCHES):
            optimizer.zero_grad()
            model(ids).square().sum().backward()
            model(ids[:1] + 1).sum().backward()
            gradient = model.weight.grad
            seen += (measure(gradient) for measure in MEASURES)
            if is_ours(optimizer):
                seen += gradient.ids, gradient.values
            else:
                seen += (ids := gradient.any(1).nonzero().flatten()), gradient[ids]
            optimizer.step()
        return seen

    assert_alike(worker, nn.Embedding(10, 3, padding_idx=5), script)


@pytest.mark.parametrize("clear", ["zero_", "None", "model"])
def test_a_gradient_may_be_cleared(worker, clear):
    def script(model, optimizer):
        for ids in loop(optimizer, BATCHES):
            model(ids + 1).sum().backward()
            if clear == "zero_":
                model.weight.grad.zero_()
            elif clear == "None":
                model.weight.grad = None
            else:
                model.cpu().zero_grad(set_to_none=False)
            model(ids).square().sum().backward()
            optimizer.step()

    assert_alike(worker, nn.Embedding(10, 3), script)


@pytest.mark.filterwarnings("ignore:To copy construct")
def test_all_else_is_refused_and_leaves_the_gradient_as_it_was(worker):
    def script(model, optimizer):
        for ids in loop(optimizer, BATCHES[:1]):
            model(ids).square().sum().backward()
            if is_ours(optimizer):
                try_all(model.weight)
            optimizer.step()

    def try_all(weight):
        for use in REFUSED.values():
            with pytest.raises(ValueError, match=r"grad\.values"):
                use(weight.grad)
        with pytest.raises(ValueError, match="clip_norm="):
            nn.utils.clip_grad_norm_(weight, 1)
        with pytest.raises(ValueError, match="not set"):
            weight.grad = torch.zeros(10, 3)
        with pytest.raises(RuntimeError, match="Inplace update"):
            weight.grad.values.mul_(2)
        with pytest.raises(ValueError, match=r"autograd\.grad"):
            torch.autograd.grad(weight[BATCHES[0]].sum(), weight)

    assert_alike(worker, nn.Embedding(10, 3), script)


def test_a_vast_table_and_a_collection_have_gradients_too(worker):
    vast = pt.convert(nn.Embedding(10**11, 2, device="meta"), init=paceline.Normal(1))
    model, optimizer = wrap(worker, nn.ModuleList([vast, Table(2)]))
    for ids in optimizer.steps([torch.tensor([7, 3, 7])]):
        sum(each(ids).sum() for each in model).backward()
        first, second = (each.weight.grad for each in model)
        expected = torch.tensor([3, 7]), torch.tensor([[1.0, 1], [2, 2]])
        assert_close((first.ids, first.values), expected)
        assert_close((second.ids["rows"], second.values["rows"]), expected)
        assert first.norm() == second.norm() == 10**0.5
        optimizer.step()


@pytest.mark.parametrize("kind", [torch.optim.Adam, torch.optim.AdamW, torch.optim.Adagrad])
def test_a_parameter_that_misses_gradients_counts_its_own_steps(worker, kind):
    def script(model, optimizer):
        for step in loop(optimizer, range(9)):
            optimizer.zero_grad()
            model[0].bias.requires_grad_(step > 3)
            model[step % 3 == 2](torch.ones(2)).square().sum().backward()
            optimizer.step()

    options = {"lr_decay": 0.5} if kind is torch.optim.Adagrad else {}
    torch.manual_seed(0)
    branches = nn.ModuleList([nn.Linear(2, 2), nn.Linear(2, 2)])
    assert_alike(worker, branches, script, lambda it: kind(it.parameters(), 0.1, **options))


@pytest.mark.parametrize("own_gradients", [False, True])
def test_gradients_that_the_script_puts_in_place_must_be_declared(worker, own_gradients):
    def script(model, optimizer):
        for batch in loop(optimizer, torch.eye(3)):
            gradients = torch.autograd.grad(model(batch).square().mean(), [*model.parameters()])
            for parameter, gradient in zip(model.parameters(), gradients, strict=True):
                parameter.grad = gradient
            optimizer.step()

    with nullcontext() if own_gradients else pytest.raises(ValueError, match="own_gradients=True"):
        assert_alike(worker, nn.Linear(3, 1), script, options={"own_gradients": own_gradients})


def test_a_layer_that_a_batch_does_not_use_has_no_gradient(worker):
    def script(model, optimizer):
        for batch in loop(optimizer, range(4)):
            model.zero_grad()
            model[batch % 2](torch.ones(2)).sum().backward()
            optimizer.step()

    heads = nn.ModuleList([nn.Linear(2, 1), nn.Linear(2, 1)])
    assert_alike(worker, heads, script, lambda it: torch.optim.Adam(it.parameters(), 0.1))
