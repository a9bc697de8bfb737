"""What a script does to .grad, by hand or in a hook, has PyTorch's effect or is refused."""

import copy
import pickle
from contextlib import nullcontext
from functools import partial

import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
    Model,
    a_pass,
    assert_alike,
    assert_job_has,
    is_ours,
    loop,
    loss_of,
    sgd,
    train,
    trained_alone,
    wrap,
)
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

CLEARINGS = {
    "optimizer": lambda _, optimizer: optimizer.zero_grad(),
    "model": lambda model, _: model.zero_grad(),
    "in place": lambda model, _: model.zero_grad(set_to_none=False),
    "through data": lambda model, _: [it.grad.data.zero_() for it in model.parameters()],
}


def groups(model, optimizer, after=lambda _: None, loss=None):
    """Two of three batches."""
    batches = DataLoader(IDS, batch_sampler=a_pass(items=30)) if is_ours(optimizer) else BATCHES[:6]
    for at, ids in enumerate(loop(optimizer, batches, accumulate=3), 1):
        ((loss if loss and at % 3 == 0 else loss_of)(model, ids) / 3).backward()
        after(at)
        if at % 3 == 0 or is_ours(optimizer):
            optimizer.step()
            optimizer.zero_grad()


def rows_alone(model, ids):
    return model.user(ids).square().mean()


def test_a_batch_that_ends_with_no_step_is_refused_before_the_job_takes_any(worker):
    def learn():
        for at, ids in enumerate(optimizer.steps(BATCHES, accumulate=3), 1):
            (loss_of(model, ids) / 3).backward()
            if at % 3 == 0:
                optimizer.step()

    model, optimizer = wrap(worker)
    with pytest.raises(paceline.InvalidArgument, match="on every batch, with no `if`"):
        learn()
    assert optimizer.ticket is None


@pytest.mark.parametrize("how", CLEARINGS)
def test_clearing_reaches_only_the_batch_in_hand(worker, how):
    model, optimizer = wrap(worker, norm=False)
    for ids in optimizer.steps(BATCHES[:6], accumulate=3):
        model(ids).sum().backward()
        CLEARINGS[how](model, optimizer)
        (loss_of(model, ids) / 3).backward()
        optimizer.step()
    assert_job_has(worker.job, trained_alone(IDS[:30].split(15), norm=False))


@pytest.mark.parametrize("layer", ["user", "top"])
def test_one_layers_gradient_may_be_cleared_in_every_batch(worker, layer):
    def script(model, optimizer):
        groups(model, optimizer, after=lambda _: getattr(model, layer).zero_grad())

    assert_alike(worker, script, norm=False)


@pytest.mark.parametrize("how", ["optimizer", "model"])
def test_clearing_after_two_parts_of_a_batch_is_refused(worker, how):
    model, optimizer = wrap(worker, norm=False)
    for ids in optimizer.steps(BATCHES[:1]):
        for part in ids.split(3):
            optimizer.backward(loss_of(model, part), len(part), new_examples=True)
        CLEARINGS[how](model, optimizer)
        optimizer.backward(loss_of(model, ids), len(ids))
        with pytest.raises(paceline.InvalidArgument, match="before the first part"):
            optimizer.step()
        optimizer.skip()
    assert_job_has(worker.job, Model(norm=False))


def mask(model):
    if model.top.weight.grad is not None:
        model.top.weight.grad[:, ::2] = 0


def test_a_mask_on_every_batch_may_meet_a_layer_that_one_leaves_out(worker):
    def script(model, optimizer):
        groups(model, optimizer, after=lambda _: mask(model), loss=rows_alone)

    assert_alike(worker, script, norm=False, own_gradients=True)


@pytest.mark.parametrize("kind", ["batches", "parts"])
def test_a_step_hook_has_the_gradient_of_the_whole_step(worker, kind):
    def hooked(worker):
        def hook(*_):
            norms.extend(it.grad.norm().item() for it in model.parameters())
            nn.utils.clip_grad_norm_(model.top.parameters(), 0.1)
            model.ad.zero_grad()

        (model, optimizer), norms = wrap(worker, norm=False, own_gradients=True), []
        optimizer.register_step_pre_hook(hook)
        return model, optimizer, norms

    model, optimizer, norms = hooked(worker)
    if kind == "parts":
        for parts in optimizer.steps(IDS.split(4), micro_batches=3, trim=False):
            for ids in parts:
                optimizer.backward(loss_of(model, ids), len(ids))
            optimizer.step()
    else:
        for ids in optimizer.steps(DataLoader(IDS[:30], 4), accumulate=3):
            (loss_of(model, ids) / 3).backward()
            optimizer.step()
    assert [it.grad for it in model.parameters()] == [None] * 4
    model, optimizer, expected = hooked(None)
    train(model, optimizer, (IDS if kind == "parts" else IDS[:30]).split(12))
    assert norms == pytest.approx(expected, rel=1e-4)
    assert_job_has(worker.job, model)


def pair(worker, script, make=lambda: nn.ParameterList([torch.ones(2), torch.ones(2)]), **options):
    """The script trains a model of dense parameters alone, with PyTorch and in the job."""
    ours = make()
    theirs = copy.deepcopy(ours)
    script(ours, pt.Optimizer(sgd(ours, weight_decay=0.1), ours, worker, **options))
    script(theirs, sgd(theirs, weight_decay=0.1))
    torch.testing.assert_close(ours.state_dict(), theirs.state_dict())


def threes(optimizer, batches):
    for at, batch in enumerate(loop(optimizer, batches, accumulate=3), 1):
        yield batch
        if at % 3 == 0 or is_ours(optimizer):
            optimizer.step()
            optimizer.zero_grad()


@pytest.mark.parametrize("other", [0, 1])
def test_adding_zeros_by_hand_clears_nothing(worker, other):
    def script(model, optimizer):
        for used in threes(optimizer, [1, 0, 1, 1, 1, 0]):
            loss = (model[0] * used + model[1] * other).sum() / 3
            for it, gradient in zip(model, torch.autograd.grad(loss, list(model)), strict=True):
                if it.grad is None:
                    it.grad = gradient.clone()
                else:
                    it.grad += gradient

    pair(worker, script, own_gradients=True)


MASKS = {
    "threshold": lambda it: it.masked_fill_(it.abs() < 1e-6, 0),
    "threshold through data": lambda it: it.data.masked_fill_(it.abs() < 1e-6, 0),
    "whole": lambda it: it.masked_fill_(torch.ones(2, dtype=torch.bool), 0),
    "zero_": lambda it: it.zero_(),
}


@pytest.mark.parametrize("how", MASKS)
def test_a_mask_that_leaves_only_zeros_clears_nothing(worker, how):
    def script(model, optimizer):
        for used in threes(optimizer, [1, 0, 1, 1, 1, 0, 1, 1e-9, 1]):
            ((model[0] * used + model[1] if used else model[1]).sum() / 3).backward()
            if model[0].grad is not None:
                MASKS[how](model[0].grad)

    pair(worker, script, own_gradients=True)


def zeroing(zero):
    def script(model, optimizer):
        for at in threes(optimizer, range(3)):
            (model[0].sum() / 3).backward()
            if at == 0:
                zero(model[0].grad)
            ((model[0] + model[1]).sum() / 3).backward()

    return script


@pytest.mark.parametrize(
    "zero",
    [
        lambda it: it.detach().fill_(0),
        lambda it: it.__imul__(0),
        lambda it: it.__setitem__(slice(None), 0),
        lambda it: torch._foreach_zero_([it]),
        nn.init.zeros_,
        lambda it: it[:2].zero_(),
        lambda it: it.numpy().fill(0),
    ],
)
def test_each_call_that_clears_is_followed(worker, zero):
    pair(worker, zeroing(zero))


def put_aside(it):
    kept, it.grad = it.grad, torch.zeros_like(it)
    it.sum().backward()
    it.grad += kept


@pytest.mark.parametrize(
    "change",
    [
        lambda it: setattr(it, "grad", (it.grad * torch.tensor([0, 1])).nan_to_num()),
        lambda it: setattr(it.grad, "data", it.grad.data * torch.tensor([0, 1])),
        lambda it: it.grad.copy_(torch.where(it.grad > 0, it.grad, 0)),
        put_aside,
    ],
)
def test_a_gradient_that_is_computed_from_the_old_one_clears_nothing(worker, change):
    def script(model, optimizer):
        for used in threes(optimizer, [1, 0, 1, 1, 1, 0]):
            ((model[0] + model[1] if used else model[1]).sum() / 3).backward()
            if model[0].grad is None:
                model[0].grad = torch.zeros(2)
            change(model[0])

    pair(worker, script, own_gradients=True)


@pytest.mark.filterwarnings("ignore:To copy construct")
@pytest.mark.parametrize("copied", [torch.tensor, lambda it: torch.autograd.Variable(it.data)])
@pytest.mark.parametrize("when", [{2}, {None}, {2, 0}])
def test_a_copy_clears_nothing(worker, copied, when):
    def script(model, optimizer):
        for used in threes(optimizer, [1, 2, 3, 1, None, 3, 1, 0, 3]):
            ((model[1] if used is None else model[0] * used + model[1]).sum() / 3).backward()
            if used in when and model[0].grad is not None:
                model[0].grad = copied(model[0].grad)

    pair(worker, script, own_gradients=True)


def test_a_copy_may_be_written_to_on_every_batch(worker):
    def script(model, optimizer):
        for used in threes(optimizer, [1, 2, None]):
            ((model[1] if used is None else model[0] * used + model[1]).sum() / 3).backward()
            if model[0].grad is not None:
                model[0].grad = model[0].grad.clone().clamp_(-100, 100)

    pair(worker, script, own_gradients=True)


def test_a_gradient_amid_a_group_is_compiled_past_and_copied_as_a_plain_one(worker):
    def script(model, optimizer):
        compiled = torch.compile(model, backend="aot_eager")
        for size in threes(optimizer, [1, 2, 3]):
            (compiled(torch.ones(size, 2)).mean() / 3).backward()
            it = model.weight.grad
            for each in (it.clone(), copy.deepcopy(it), pickle.loads(pickle.dumps(it.detach()))):
                assert type(each) is torch.Tensor
                assert repr(each) == repr(it)

    pair(worker, script, lambda: nn.Linear(2, 1))


def test_a_step_hook_has_sparse_gradients_and_those_outside_the_optimizer(worker):
    def seen(worker):
        torch.manual_seed(0)
        model, found = nn.Sequential(nn.Embedding(4, 2, sparse=True), nn.Linear(2, 1)), []
        optimizer = sgd(model[0])
        optimizer.register_step_pre_hook(
            lambda *_: found.extend(it.grad.clone() for it in model.parameters())
        )
        optimizer = pt.Optimizer(optimizer, model, worker) if worker else optimizer
        for at in threes(optimizer, range(3)):
            (model(torch.tensor([at])).sum() / 3).backward()
            assert model[0].weight.grad.is_sparse
        return found[0].coalesce(), found[1:]

    torch.testing.assert_close(seen(worker), seen(None))


def clip_in_place(parameter):
    parameter.grad.clamp_(-0.01, 0.01)


HOOKS = {
    "tensor": lambda it: it.register_hook(lambda gradient: gradient.clamp(-0.01, 0.01)),
    "accumulated": lambda it: it.register_post_accumulate_grad_hook(clip_in_place),
}


@pytest.mark.parametrize("kind", HOOKS)
@pytest.mark.parametrize("is_early", [True, False])
def test_a_hook_that_changes_one_workers_gradient_is_refused(worker, kind, is_early):
    model = pt.convert(Model())
    if is_early:
        HOOKS[kind](model.top.weight)
    optimizer = pt.Optimizer(sgd(model), model, worker, workers=2)
    if not is_early:
        HOOKS[kind](model.top.weight)
    with pytest.raises(paceline.InvalidArgument, match="clip_value=X"):
        train(model, optimizer)
    assert optimizer.ticket is None


@pytest.mark.parametrize(
    ("hook", "options"),
    [
        (HOOKS["tensor"], {}),
        (HOOKS["tensor"], {"workers": 2, "own_gradients": True}),
        (lambda it: it.register_hook(torch.clone), {"workers": 2}),
    ],
)
def test_a_hook_is_taken_if_it_is_alone_or_meant_or_changes_nothing(worker, hook, options):
    def script(model, optimizer):
        hook(model.top.weight)
        groups(model, optimizer)

    assert_alike(worker, script, norm=False, **options)


def test_a_table_that_is_frozen_before_backward_stands_still(worker):
    def script(model, optimizer):
        for at, ids in enumerate(loop(optimizer)):
            optimizer.zero_grad()
            loss = loss_of(model.requires_grad_(), ids)
            (model.user, model.ad)[at % 2].requires_grad_(False)
            loss.backward()
            optimizer.step()

    assert_alike(worker, script)


@pytest.mark.parametrize("make", [sgd, partial(sgd, momentum=0.5, weight_decay=0.1)])
def test_a_gans_second_step_is_told_what_to_write(worker, make):
    def learn(is_gan):
        for noise in optimizer.steps([torch.ones(4, 2)] * 2):
            optimizer.zero_grad()
            fake = maker(noise)
            judge(fake.detach()).mean().backward()
            if is_gan:
                optimizer.step()
            judge(fake).square().mean().backward()
            optimizer.step()

    maker, judge = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2)), nn.Linear(2, 1)
    model = nn.ModuleList([maker, judge])
    optimizer = pt.Optimizer(make(model), model, worker)
    learn(False)
    with pytest.raises(paceline.InvalidArgument, match="each batch takes one"):
        learn(True)


def heads(model, optimizer, clear, freezes=False):
    """The first head has a gradient only in the first batch."""
    for at in loop(optimizer, range(3)):
        clear(model, optimizer)
        model[0].requires_grad_(not (freezes and at))
        used = model if freezes or not at else model[1:]
        sum(head(torch.ones(2)) for head in used).sum().backward()
        optimizer.step()


def two_heads():
    return nn.ModuleList([nn.Linear(2, 1), nn.Linear(2, 1)])


@pytest.mark.parametrize("freezes", [False, True])
@pytest.mark.parametrize(
    "clear",
    [CLEARINGS["optimizer"], CLEARINGS["model"], lambda model, _: [it.zero_grad() for it in model]],
)
def test_a_layer_that_zero_grad_has_cleared_stands_still(worker, clear, freezes):
    pair(worker, partial(heads, clear=clear, freezes=freezes), two_heads)


@pytest.mark.parametrize("freezes", [False, True])
@pytest.mark.parametrize(
    "clear",
    [
        CLEARINGS["in place"],
        lambda _, optimizer: optimizer.zero_grad(set_to_none=False),
        lambda model, _: model[1].zero_grad(),
        lambda model, _: [it.grad.zero_() for it in model.parameters() if it.grad is not None],
    ],
)
def test_zeros_that_momentum_would_go_on_with_are_refused(worker, clear, freezes):
    model = two_heads()
    optimizer = pt.Optimizer(sgd(model, momentum=0.5), model, worker)
    with pytest.raises(paceline.InvalidArgument, match="the optimizer's or the model's zero_grad"):
        heads(model, optimizer, clear, freezes)
    assert optimizer.clock == 1


class Row(nn.Embedding):
    def forward(self, ones):
        return super().forward(ones.long())


@pytest.mark.parametrize("first", [nn.Linear, Row])
@pytest.mark.parametrize("how", ["optimizer", "model", "in place"])
def test_zeros_that_would_decay_adagrads_rate_are_refused(worker, first, how):
    model = pt.convert(nn.ModuleList([first(2, 1), nn.Linear(2, 1)]))
    optimizer = pt.Optimizer(torch.optim.Adagrad(model.parameters(), lr_decay=0.5), model, worker)
    is_refused = how == "in place"
    with pytest.raises(paceline.InvalidArgument, match="lr_decay") if is_refused else nullcontext():
        heads(model, optimizer, CLEARINGS[how])
    assert optimizer.clock == (1 if is_refused else 2)


@pytest.mark.parametrize("how", ["optimizer", "model"])
def test_clearing_only_a_table_after_two_parts_of_a_batch_is_refused(worker, how):
    model = pt.convert(Row(2, 1))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    for ones in optimizer.steps([torch.ones(2)]):
        for _ in range(2):
            optimizer.backward(model(ones).mean(), 2, new_examples=True)
        CLEARINGS[how](model, optimizer)
        optimizer.backward(model(ones).mean(), 2)
        with pytest.raises(paceline.InvalidArgument, match="before the first part"):
            optimizer.step()
        optimizer.skip()


@pytest.mark.parametrize("grouping", ["accumulate", "micro_batches"])
def test_a_clip_that_would_reach_only_a_steps_last_batch_is_refused(worker, grouping):
    def script():
        for at, batch in enumerate(optimizer.steps(IDS.split(4), trim=False, **{grouping: 2})):
            for ids in batch if grouping == "micro_batches" else [batch]:
                optimizer.backward(loss_of(model, ids), len(ids))
            if at or grouping == "micro_batches":
                nn.utils.clip_grad_norm_(model.top.parameters(), 1000)
            optimizer.step()

    model, optimizer = wrap(worker, norm=False, own_gradients=True)
    with pytest.raises(paceline.InvalidArgument, match=r"last batch.*clip_norm.*pre_hook"):
        script()
    assert_job_has(worker.job, Model(norm=False))


@pytest.mark.parametrize(
    ("change", "changed", "own_gradients"),
    [
        (mask, {1}, True),
        (mask, {0, 2}, True),
        (lambda it: it.top.zero_grad(), {2}, True),
        (lambda it: it.top.zero_grad(), {2}, False),
    ],
)
def test_a_change_that_would_miss_an_earlier_batch_is_refused(
    worker, change, changed, own_gradients
):
    def script():
        for at, ids in enumerate(optimizer.steps(IDS.split(4), accumulate=3)):
            loss_of(model, ids).backward()
            if at in changed:
                change(model)
            optimizer.step()

    model, optimizer = wrap(worker, norm=False, own_gradients=own_gradients)
    with pytest.raises(paceline.InvalidArgument, match=r"changed or cleared.*pre_hook"):
        script()
    assert_job_has(worker.job, Model(norm=False))


@pytest.mark.parametrize("habit", ["clamp", "repair", "first try"])
def test_a_habit_of_every_part_may_show_only_in_the_middle_one(worker, habit):
    model = nn.ParameterList([torch.zeros(1), torch.zeros(1)])
    optimizer = pt.Optimizer(sgd(model, 1), model, worker, own_gradients=True)
    sizes = [1, {"clamp": 9, "repair": torch.nan, "first try": 0}[habit], 1]
    for parts in optimizer.steps(sizes, micro_batches=3, trim=False):
        for size in parts:
            if habit == "first try":
                (model[0] + model[1]).sum().backward()
                model.zero_grad()
            optimizer.backward((model[0] * size + model[1] if size else model[1]).sum(), 1)
            if habit == "clamp":
                model[0].grad = model[0].grad.clamp(-4, 4)
            if habit == "repair" and not model[0].grad.isfinite().all():
                model[0].grad.nan_to_num_()
        optimizer.step()
    assert model[0].item() == pytest.approx(-2 if habit == "clamp" else -2 / 3)
