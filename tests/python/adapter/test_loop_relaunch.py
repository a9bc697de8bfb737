"""A script in epochs() is launched again with other settings."""

import contextlib
import random
from types import SimpleNamespace

import pytest
import torch
from torch.optim import lr_scheduler as schedulers

import paceline
import paceline.torch as pt


def launch(job, make, *, lr=1.0, batch=lambda epoch: 2, dies_at=None):
    """Gives each step's move. It dies before the step with that number, or after an epoch's end."""
    model, moves = torch.nn.ParameterList([torch.zeros(1)]), []
    with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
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
def test_a_schedule_goes_on_from_a_new_rate(job, make, dies_at):
    launch(job, make, dies_at=dies_at)
    assert launch(job, make, lr=0.1) == pytest.approx(plain(make, 0.1)[dies_at:], abs=1e-5)


@pytest.mark.parametrize("make", [cosine(12), linear, warm])
def test_a_restart_may_come_to_another_batch_size(job, make):
    options = {"batch": lambda epoch: 1 if epoch else 2}
    moves = launch(job, make, dies_at=2, **options) + launch(job, make, **options)
    assert moves == pytest.approx(plain(make, 1.0, 10), abs=1e-5)


def test_a_schedule_that_is_sized_for_another_batch_is_refused(job):
    launch(job, cosine(6), dies_at=2)
    with pytest.raises(paceline.InvalidArgument, match="2 steps of size 2"):
        launch(job, cosine(12), batch=lambda _: 1)
    assert launch(job, cosine(6)) == pytest.approx(plain(cosine(6), 1.0)[2:], abs=1e-5)


def test_the_first_epoch_takes_another_batch_and_schedule(job):
    launch(job, cosine(6), dies_at=1)
    moves = launch(job, cosine(12), batch=lambda _: 1)
    assert moves == pytest.approx(plain(cosine(12), 1.0, 12)[2:], abs=1e-5)


def plateau(it, _):
    scheduler = schedulers.ReduceLROnPlateau(it, factor=0.7, patience=1)
    return SimpleNamespace(step=lambda: scheduler.step(1.0))


def by_hand(it, _):
    return SimpleNamespace(
        step=lambda: it.param_groups[0].update(lr=it.param_groups[0]["lr"] * 0.7)
    )


def stepped(it, _):
    return schedulers.StepLR(it, 2, 0.7)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("make", [cosine(12), linear, warm, stepped, plateau, by_hand])
def test_launches_follow_the_model_of_a_base(job, make, seed):
    """Each launch adds an epoch, at the rate that PyTorch would have come to from `base`."""
    draw, has_base = random.Random(seed), make not in (plateau, by_hand)
    base = named = reached = 1.0
    for count in range(1, 9):
        # A new base after a reached rate is a known issue.
        new = [draw.uniform(0.5, 2)] if named == base or not has_base else []
        lr = draw.choice([named, reached, base, *new]) if count > 1 else named
        if lr not in (named, reached):  # Without a scheduler's base, the last named rate is that.
            base = lr if has_base else base * lr / named
        model, named = torch.nn.ParameterList([torch.zeros(1)]), lr
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
            scheduler = make(optimizer, lr)
            for epoch in optimizer.epochs("run", count):
                before = model[0].item()
                for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 1, 1, fingerprint="data")):
                    (-model[0].sum()).backward()
                    optimizer.step()
                scheduler.step()
            reached = optimizer.param_groups[0]["lr"]
            assert model[0].item() - before == pytest.approx(plain(make, base, count)[-1], abs=1e-5)
