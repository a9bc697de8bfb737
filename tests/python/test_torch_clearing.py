"""A loop must clear its gradients between steps, and may do so in any way that PyTorch has."""

import pytest
import torch
from torch import nn
from torch_support import IDS, assert_alike, backward, lockstep_job, lone_worker, loop, sgd  # noqa: F401

import paceline
import paceline.torch as pt

MODELS = {
    "rows": lambda: nn.Sequential(nn.Embedding(4, 2)),
    "both": lambda: nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 1)),
}


def each_gradient(change):
    return lambda model, _: [change(it) for it in model.parameters() if it.grad is not None]


WAYS = [
    lambda _, optimizer: optimizer.zero_grad(),
    lambda _, optimizer: optimizer.zero_grad(set_to_none=False),
    lambda model, _: model.zero_grad(),
    lambda model, _: model.zero_grad(set_to_none=False),
    each_gradient(lambda it: setattr(it, "grad", None)),
    each_gradient(lambda it: it.grad.data.zero_()),
    each_gradient(lambda it: it.grad.detach().zero_()),
    each_gradient(lambda it: it.grad.fill_(0)),
    each_gradient(lambda it: it.grad.mul_(0)),
    each_gradient(lambda it: setattr(it, "grad", torch.zeros_like(it.grad))),
]


@pytest.mark.parametrize("kind", MODELS)
@pytest.mark.parametrize("where", ["first", "after the loss", "after a trial", "last"])
def test_gradients_may_be_cleared_in_any_way(worker, kind, where):
    def script(model, optimizer):
        for clear in WAYS:
            for _ in loop(optimizer, range(3)):
                if where == "first":
                    clear(model, optimizer)
                loss = model(IDS).sin().mean()
                if where == "after a trial":
                    model(IDS).sum().backward()
                if where.startswith("after"):
                    clear(model, optimizer)
                loss.backward()
                optimizer.step()
                if where == "last":
                    clear(model, optimizer)
            with torch.inference_mode():
                for _ in loop(optimizer, range(2)):
                    model(IDS)

    assert_alike(worker, MODELS[kind](), script)


@pytest.mark.parametrize("kind", MODELS)
@pytest.mark.parametrize("cleared", [0, 3])
def test_a_step_on_a_gradient_that_was_not_cleared_is_refused(worker, kind, cleared):
    model, steps = pt.convert(MODELS[kind]()), []
    optimizer = pt.Optimizer(sgd(model), model, worker)

    def train():
        for index in optimizer.steps(range(9)):
            if index <= cleared:
                model.zero_grad()
            model(IDS).sum().backward()
            optimizer.step()
            steps.append(index)

    with pytest.raises(paceline.InvalidArgument, match=r"optimizer\.zero_grad"):
        train()
    assert steps[-1] == cleared


@pytest.mark.parametrize("kind", MODELS)
@pytest.mark.parametrize("in_parts", [False, True])
def test_loops_that_pytorch_lacks_need_no_clearing(worker, kind, in_parts):
    def script(model, optimizer):
        is_ours = isinstance(optimizer, pt.Optimizer)
        options = {"micro_batches": 1} if in_parts else {}
        for parts in optimizer.steps(range(3), **options) if is_ours else range(3):
            loss = model(IDS).sin().mean()
            if not is_ours:
                optimizer.zero_grad()
                loss.backward()
            elif in_parts:
                list(parts)
                loss.backward()
            else:
                optimizer.backward(loss, len(IDS))
            optimizer.step()

    assert_alike(worker, MODELS[kind](), script)


@pytest.mark.parametrize("owner", ["model", "optimizer"])
@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("style", ["plain", "counted", "in parts", "skipping", "accumulating"])
def test_a_layer_that_a_batch_leaves_out_moves_only_if_it_has_zeros(
    worker, owner, set_to_none, style
):
    def script(model, optimizer):
        in_parts = style == "in parts" and isinstance(optimizer, pt.Optimizer)
        batches = optimizer.steps(range(12), micro_batches=1) if in_parts else range(12)
        for each in batches if in_parts else loop(optimizer, batches):
            (index,) = each if in_parts else [each]
            if style == "skipping" and index in (4, 5):
                continue
            if style != "accumulating" or index % 2 == 0:
                (model if owner == "model" else optimizer).zero_grad(set_to_none)
            loss = model[index % 3](torch.ones(2)).sin().sum()
            backward(optimizer, loss, 1) if style == "counted" else loss.backward()
            if style != "accumulating" or index % 2:
                optimizer.step()

    heads = nn.ModuleList(nn.Linear(2, 1) for _ in range(3))
    assert_alike(worker, heads, script, lambda it: sgd(it, momentum=0.9, weight_decay=0.1))


@pytest.mark.parametrize("in_parts", [False, True])
def test_the_loops_own_clearing_leaves_no_zeros(worker, in_parts):
    def script(model, optimizer):
        is_ours = isinstance(optimizer, pt.Optimizer)
        options = {"micro_batches": 1} if in_parts else {}
        for index, parts in enumerate(
            optimizer.steps(range(6), **options) if is_ours else range(6)
        ):
            if not is_ours:
                optimizer.zero_grad()
            if is_ours and in_parts:
                list(parts)
            loss = model[index // 2].weight.sin().sum()
            loss.backward() if in_parts else backward(optimizer, loss, 1)
            optimizer.step()

    heads = nn.ModuleList(nn.Linear(2, 1) for _ in range(3))
    assert_alike(worker, heads, script, lambda it: sgd(it, momentum=0.9))
