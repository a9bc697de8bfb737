"""A script is launched again with other settings."""

import contextlib
import random
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.optim import lr_scheduler as schedulers

import paceline
import paceline.torch as pt


def launch(job, make, *, lr=1.0, batch=lambda epoch: 2, dies_at=None, **options):
    """Gives each step's move. It dies before the step with that number, or after an epoch's end."""
    model, moves = torch.nn.ParameterList([torch.zeros(1)]), []
    with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)
        scheduler = make(optimizer, lr)
        for epoch in optimizer.epochs("run", 3):
            data = paceline.Pass(f"run {epoch}", 4, batch(epoch), fingerprint="data")
            for _ in optimizer.steps(data, scheduler=scheduler):
                if len(moves) == dies_at:
                    raise MemoryError
                before = model[0].item()
                (-model[0].sum()).backward()
                optimizer.step()
                moves.append(model[0].item() - before)
    return moves


def plain(make, lr, steps=6):
    optimizer, rates = torch.optim.SGD([torch.zeros(1)], lr), []
    scheduler = make(optimizer, lr)
    for _ in range(steps):
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.step()
        scheduler.step()
    return rates


def cosine(steps):
    return lambda it, lr: schedulers.CosineAnnealingLR(it, steps, eta_min=lr / 10)


def linear(it, _):
    return schedulers.LambdaLR(it, lambda step: 1 - step / 12)


def warm(it, lr):
    return schedulers.SequentialLR(it, [schedulers.LinearLR(it, 0.1), linear(it, lr)], [3])


def one_cycle(it, lr):
    return schedulers.OneCycleLR(it, lr, 12, pct_start=0.4, cycle_momentum=False)


def fixed_cycle(it, _):
    return one_cycle(it, 1.0)


def cyclic(it, lr):
    return schedulers.CyclicLR(it, lr / 4, lr, 2, cycle_momentum=False)


@pytest.mark.parametrize("dies_at", [1, 3])
@pytest.mark.parametrize("make", [cosine(6), linear, warm, one_cycle, fixed_cycle, cyclic])
def test_a_new_rate_is_refused_and_the_operators_scales_the_schedule(job, make, dies_at):
    launch(job, make, dies_at=dies_at)
    if make is not fixed_cycle:  # It overwrites the rate that it is made with.
        with pytest.raises(paceline.InvalidArgument, match="paceline lr"):
            launch(job, make, lr=0.1)
    paceline.set_lr(0.1, job)
    expected = [it / 10 for it in plain(make, 1.0)[dies_at:]]
    assert launch(job, make) == pytest.approx(expected, abs=1e-5)


def test_another_clip_norm_is_refused(job):
    launch(job, linear, dies_at=1)
    with pytest.raises(paceline.InvalidArgument, match="began with clip_norm 'default'"):
        launch(job, linear, clip_norm=1)


@pytest.mark.parametrize("dies_at", [2, None], ids=["begun", "finished"])
@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"lr": 0.5}, "the rates"),
        ({"clip_norm": 2}, "clip_norm"),
        ({"make": cosine(np.int64(7))}, "T_max"),
        ({"make": linear}, "the schedulers"),
    ],
)
def test_a_pass_with_other_settings_is_refused(job, dies_at, change, words):
    def script(lr=1.0, make=cosine(np.int64(6)), dies_at=None, **options):  # noqa: B008
        model = torch.nn.ParameterList([torch.zeros(1)])
        with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model, 1.0), model, worker, **options)
            scheduler = make(optimizer, 1.0)
            optimizer.param_groups[0]["lr"] = lr
            data = paceline.Pass("all", 4, 1, fingerprint="data")
            for at, _ in enumerate(optimizer.steps(data, scheduler=scheduler)):
                if at == dies_at:
                    raise MemoryError
                (-model[0].sum()).backward()
                optimizer.step()
            return model[0].item()

    script(dies_at=dies_at)
    with pytest.raises(paceline.InvalidArgument, match=f"began with {words}"):
        script(**change)
    assert script() == pytest.approx(sum(plain(cosine(6), 1.0, 4)))


@pytest.mark.parametrize("make", [cosine(12), linear, warm])
def test_a_restart_may_come_to_another_batch_size(job, make):
    options = {"batch": lambda epoch: 1 if epoch else 2}
    moves = launch(job, make, dies_at=2, **options) + launch(job, make, **options)
    assert moves == pytest.approx(plain(make, 1.0, 10), abs=1e-5)


@pytest.mark.parametrize("dies_at", [1, 2])
def test_a_schedule_that_is_sized_for_another_batch_is_refused(job, dies_at):
    launch(job, cosine(6), dies_at=dies_at)
    with pytest.raises(paceline.InvalidArgument, match="T_max of scheduler 0 6"):
        launch(job, cosine(12), batch=lambda _: 1)
    assert launch(job, cosine(6)) == pytest.approx(plain(cosine(6), 1.0)[dies_at:], abs=1e-5)


def plateau(it, _):
    scheduler = schedulers.ReduceLROnPlateau(it, factor=0.7, patience=1)
    return SimpleNamespace(step=lambda: scheduler.step(1.0))


def by_hand(it, _):
    return SimpleNamespace(
        step=lambda: it.param_groups[0].update(lr=it.param_groups[0]["lr"] * 0.7)
    )


def stepped(it, _):
    return schedulers.StepLR(it, 2, 0.7)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("make", [cosine(12), linear, warm, stepped, plateau, by_hand])
def test_launches_go_on_from_their_first_rate_or_are_refused(job, make, seed):
    """Each launch adds an epoch, after it has tried the rate that was reached, or a new one."""

    def script(lr, count):
        model = torch.nn.ParameterList([torch.zeros(1)])
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
            scheduler = make(optimizer, lr)
            for epoch in optimizer.epochs("run", count):
                for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 1, 1, fingerprint="data")):
                    before = model[0].item()
                    (-model[0].sum()).backward()
                    optimizer.step()
                scheduler.step()
            return model[0].item() - before, optimizer.param_groups[0]["lr"]

    draw = random.Random(seed)
    for count in range(1, 6):
        move, reached = script(1.0, count)
        assert move == pytest.approx(plain(make, 1.0, count)[-1], abs=1e-5)
        if (other := draw.choice([reached, draw.uniform(0.5, 2)])) != 1:
            with pytest.raises(paceline.InvalidArgument, match="as it began"):
                script(other, count + 1)
