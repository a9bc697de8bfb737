"""A script that mishandles a batch is told what to write, and its batch comes again."""

from collections import defaultdict

import numpy as np
import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
    Model,
    a_pass,
    assert_job_has,
    before_steps,
    loss_of,
    sgd,
    train,
    train_pass,
    trained_alone,
    wrap,
)
from torch import optim
from torch.distributed.optim import _apply_optimizer_in_backward
from torch.nn.utils import clip_grad_norm_, clip_grad_value_

import paceline
import paceline.torch as pt
from paceline.torch.state.course import Course

BREACHES = {}


def breach(advice, **options):
    def add(function):
        BREACHES[function.__name__] = function, advice, options

    return add


@breach("accumulate=k")
def stepping_on_every_second_batch(model, optimizer, batches):
    for index, items in enumerate(batches, 1):
        loss_of(model, IDS[items]).backward()
        if index % 2 == 0:
            optimizer.step()


@breach("on every batch", accumulate=2)
def stepping_less_often_than_it_has_said(model, optimizer, batches):
    for index, items in enumerate(batches, 1):
        loss_of(model, IDS[items]).backward()
        if index % 4 == 0:
            optimizer.step()


@breach("left no gradient", micro_batches=2)
def leaving_a_micro_batch_unused(model, optimizer, batches):
    for parts in batches:
        optimizer.backward(loss_of(model, IDS[next(parts)]), 5)
        next(parts)
        optimizer.step()


@breach(r"optimizer\.skip\(\)")
def a_bare_continue(model, optimizer, batches):
    for _ in batches:
        optimizer.zero_grad()
        continue


@breach(r"optimizer\.skip\(\)", accumulate=2)
def rejecting_a_gradient_by_clearing_it(model, optimizer, batches):
    for items in batches:
        loss_of(model, IDS[items]).backward()
        optimizer.zero_grad()


@breach("over the loader itself")
def only_scoring(model, optimizer, batches):
    with torch.no_grad():
        return [model(IDS[items]) for items in batches]


@breach("on every batch", accumulate=3)
def summing_losses(model, optimizer, batches):
    sum(loss_of(model, IDS[items]) for items in batches).backward()


@breach("fetch ahead")
def listing_the_batches(model, optimizer, batches):
    list(batches)


@breach("fetch ahead")
def fetching_before_backward(model, optimizer, batches):
    batches = iter(batches)
    loss = loss_of(model, IDS[next(batches)])
    next(batches)
    loss.backward()


@breach("no gradient")
def stepping_before_backward(model, optimizer, batches):
    for items in batches:
        optimizer.step()
        loss_of(model, IDS[items]).backward()


@breach("on every batch", accumulate=2)
def stepping_on_the_batch_before(model, optimizer, batches):
    for index, items in enumerate(batches):
        if index:
            optimizer.step()
        loss_of(model, IDS[items]).backward()


@breach("no loop is open")
def stepping_after_a_break(model, optimizer, batches):
    for items in batches:
        loss_of(model, IDS[items]).backward()
        break
    optimizer.step()


@breach("Only the same loop")
def a_loop_within_a_loop(model, optimizer, batches):
    for items in batches:
        loss_of(model, IDS[items]).backward()
        for _ in optimizer.steps(BATCHES):
            optimizer.skip()
        optimizer.step()


@breach("leave the loop first")
def a_named_edit_within_a_loop(model, optimizer, batches):
    for _ in batches:
        with optimizer.editing("halved"):
            model.top.weight.data /= 2


@breach("paused optimizer")
def stepping_in_a_pause(model, optimizer, batches):
    for items in batches:
        loss_of(model, IDS[items]).backward()
        with optimizer.paused():
            optimizer.step()


@breach("new_examples=")
def two_counted_losses(model, optimizer, batches):
    for items in batches:
        for _ in range(2):
            optimizer.backward(loss_of(model, IDS[items]), len(items))


@breach(r"optimizer\.backward\(loss, examples\)", micro_batches=2)
def a_plain_backward_for_a_micro_batch(model, optimizer, batches):
    for parts in batches:
        for items in parts:
            loss_of(model, IDS[items]).backward()
        optimizer.step()


@breach("left no gradient", micro_batches=2)
def summing_the_losses_of_micro_batches(model, optimizer, batches):
    for parts in batches:
        optimizer.backward(sum(loss_of(model, IDS[items]) for items in parts), 10)


@breach("neither step", micro_batches=2)
def not_stepping_on_micro_batches(model, optimizer, batches):
    for parts in batches:
        for items in parts:
            optimizer.backward(loss_of(model, IDS[items]), len(items))


@breach("scaler=it")
def a_scaler_that_is_not_given(model, optimizer, batches):
    scaler = torch.amp.GradScaler("cpu")
    for items in batches:
        scaler.scale(loss_of(model, IDS[items])).backward()
        scaler.step(optimizer)


@breach("finite|NaN|inf")
def a_gradient_that_is_not_finite(model, optimizer, batches):
    for items in batches:
        (loss_of(model, IDS[items]) * torch.nan).backward()
        optimizer.step()


def changing(name, change, advice="clip_norm=X"):
    def script(model, optimizer, batches):
        for items in batches:
            loss_of(model, IDS[items]).backward()
            change(model, optimizer)
            optimizer.step()

    BREACHES[name] = script, advice, {}


def between_backward_passes(model, _):
    np.asarray(model.top.weight.grad)[:] = 1
    model.top.weight.sum().backward()


changing("clipping", lambda it, _: clip_grad_norm_(it.parameters(), 0.1))
changing("clipping_below_the_limit", lambda it, _: clip_grad_norm_(it.top.parameters(), 1e9))
changing("clipping_by_value", lambda it, _: clip_grad_value_(it.top.parameters(), 0.01))
changing("clipping_in_a_hook", lambda it, optimizer: once_before_step(it, optimizer))
changing("through_data", lambda it, _: it.top.weight.grad.data.mul_(0.5), "own_gradients=True")
changing("through_numpy", lambda it, _: it.top.weight.grad.numpy().sort())
changing("through_dlpack", lambda it, _: torch.from_dlpack(it.top.weight.grad).sign_())
changing("replacing", lambda it, _: setattr(it.top.bias, "grad", it.top.bias.grad * 2))
changing("between_backward_passes", between_backward_passes)


def once_before_step(model, optimizer):
    def clip(*_):
        handle.remove()
        clip_grad_norm_(model.top.parameters(), 0.1)

    handle = optimizer.register_step_pre_hook(clip)


@pytest.mark.parametrize("name", BREACHES)
def test_a_breach_is_refused_and_loses_nothing(worker, name):
    script, advice, options = BREACHES[name]
    model, optimizer = wrap(worker)
    with pytest.raises(paceline.InvalidArgument, match=advice):
        script(model, optimizer, optimizer.steps(a_pass(), **options))
    assert train_pass(model, optimizer, a_pass()) == list(range(len(IDS)))
    assert_job_has(worker.job, trained_alone())


@pytest.mark.parametrize("again", ["step", "skip", "backward"])
def test_a_batch_ends_only_once(worker, again):
    model, optimizer = wrap(worker)
    batches = iter(optimizer.steps(BATCHES))
    loss_of(model, next(batches)).backward()
    optimizer.step()
    model.top.bias.sum().backward()
    with pytest.raises(paceline.InvalidArgument, match=r"[aA]dd the losses"):
        next(batches) if again == "backward" else getattr(optimizer, again)()
    assert_job_has(worker.job, trained_alone(BATCHES[:1]))


def test_a_script_may_catch_a_refusal_and_skip_the_batch(worker):
    model, optimizer = wrap(worker)
    for index, ids in enumerate(optimizer.steps(BATCHES)):
        (loss_of(model, ids) * (torch.inf if index == 2 else 1)).backward()
        try:
            optimizer.step()
        except paceline.InvalidArgument:
            optimizer.skip()
    assert_job_has(worker.job, trained_alone(BATCHES[:2] + BATCHES[3:]))


def test_after_a_refusal_the_same_iterator_hands_the_batch_out_again(worker):
    model, optimizer = wrap(worker)
    batches = iter(optimizer.steps(iter(BATCHES)))
    loss_of(model, next(batches)).backward()
    with pytest.raises(paceline.InvalidArgument, match="neither"):
        next(batches)
    for ids in batches:
        loss_of(model, ids).backward()
        optimizer.step()
    assert_job_has(worker.job, trained_alone())


def stepped_adam(model):
    optimizer = optim.Adam(model.top.parameters())
    model.top.bias.sum().backward()
    optimizer.step()
    return optimizer


def with_an_optimizer_in_backward(model):
    _apply_optimizer_in_backward(optim.SGD, model.top.parameters(), {"lr": 1})
    return sgd(model.user)


@pytest.mark.parametrize(
    ("make", "options", "advice"),
    [
        (lambda it: optim.LBFGS(it.parameters()), {}, "not LBFGS.*such as AdamW"),
        (lambda it: optim.Adam(it.parameters()), {}, "sparse_updates=True"),
        (lambda it: [sgd(it), sgd(it.top)], {}, "in two groups"),
        (lambda it: sgd(Model()), {}, "the model lacks"),
        (lambda it: it, {}, "one optimizer"),
        (stepped_adam, {}, "has taken steps"),
        (with_an_optimizer_in_backward, {}, "apply_optimizer_in_backward"),
        (sgd, {"reduction": "max"}, "reduction"),
        (sgd, {"clip_norm": 0}, "clip_norm"),
        (sgd, {"clip_value": -1}, "clip_value"),
        (sgd, {"workers": 0}, "workers"),
        (sgd, {"scaler": True}, "GradScaler"),
        (sgd, {"scheduler": 3}, "scheduler="),
        (sgd, {"summed_accumulator": 0.2}, "Adagrad"),
    ],
)
def test_a_bad_optimizer_is_refused_before_the_job_changes(worker, make, options, advice):
    with pytest.raises(paceline.InvalidArgument, match=advice):
        wrap(worker, make, **options)
    assert not worker.tables()


def test_bad_options_of_a_loop_are_refused_at_once(worker):
    _, optimizer = wrap(worker)
    for options in ({"accumulate": 0}, {"micro_batches": 0}, {"accumulate": 2, "micro_batches": 2}):
        with pytest.raises(paceline.InvalidArgument, match=next(iter(options))):
            optimizer.steps(BATCHES, **options)
    with pytest.raises(paceline.InvalidArgument, match=r"optimizer\.steps"):
        optimizer.step()


def adagrad(model):
    return optim.Adagrad(model.parameters(), 0.1)


MEDDLING = {
    "clear": (lambda it, inner, _: inner.state.clear(), "on its job's servers"),
    "replace": (lambda it, *_: setattr(it, "state", defaultdict(dict)), "on its job's servers"),
    "pop": (lambda it, _, weight: it.state.pop(weight, None), "on its job's servers"),
    "reach": (lambda _, it, weight: it.state[weight]["sum"].zero_(), "on its job's servers"),
    "inner step": (lambda _, inner, __: inner.step(), "not on the optimizer in it"),
    "other option": (lambda it, *_: it.param_groups[0].update(eps=1), "only lr"),
    "new group": (lambda it, *_: it.param_groups.__setitem__(0, {**it.param_groups[0]}), "group"),
}


@pytest.mark.parametrize("name", MEDDLING)
def test_meddling_with_what_the_servers_run_is_refused(worker, name):
    meddle, advice = MEDDLING[name]
    model = pt.convert(Model())
    inner = adagrad(model)
    optimizer = pt.Optimizer(inner, model, worker)
    train(model, optimizer, BATCHES[:1])
    with pytest.raises(paceline.Error, match=advice):  # noqa: PT012
        meddle(optimizer, inner, model.top.weight)
        list(before_steps(model, optimizer))


def test_the_servers_state_cannot_be_started_again_or_taken_back(worker):
    model, optimizer = wrap(worker, adagrad)
    train(model, optimizer, BATCHES[:1])
    saved = optimizer.state_dict()
    train(model, optimizer, BATCHES[:1])
    with pytest.raises(paceline.InvalidArgument, match=r"paceline\.checkpoint"):
        optimizer.load_state_dict(saved)
    with pytest.raises(paceline.InvalidArgument, match="Keep the first"):
        pt.Optimizer(adagrad(model), model, worker)


def test_an_optimizer_ends_when_a_newer_one_takes_its_model(worker):
    model, first = wrap(worker)
    train(model, first, BATCHES[:3])
    second = pt.Optimizer(sgd(model), model, worker)
    with pytest.raises(paceline.InvalidArgument, match=r"Optimizer\(\[first, second\]"):
        train(model, first)
    train(model, second, BATCHES[3:])
    assert_job_has(worker.job, trained_alone())


def test_a_rollback_right_after_the_start_says_so(job, worker, tmp_path, monkeypatch):
    def start_and_roll_back(*arguments, **options):
        mirror = start(*arguments, **options)
        paceline.restore(tmp_path / "empty", job, replace=True)
        return mirror

    paceline.checkpoint(tmp_path / "empty", job)
    start = Course.start
    monkeypatch.setattr(Course, "start", start_and_roll_back)
    with pytest.raises(paceline.RolledBack):
        wrap(worker)
    with pytest.raises(paceline.RolledBack, match="past its start"):
        worker.close()
