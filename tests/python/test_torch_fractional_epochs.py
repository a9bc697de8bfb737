"""`scheduler.step(epoch + i / n)` gives PyTorch's rates, wherever the run is interrupted."""

import itertools

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler
from torch_support import lockstep_job, sgd  # noqa: F401

import paceline
import paceline.torch as pt
from paceline.torch._schedules import Schedules

EPOCHS, STEPS = 3, 4
# When the scheduler is stepped, and with what. None is no argument, and False no call.
HABITS = {
    "documented": ("after", lambda epoch, i, item: epoch + i / STEPS),
    "before": ("before", lambda epoch, i, item: epoch + i / STEPS),
    "from one": ("after", lambda epoch, i, item: epoch + (i + 1) / STEPS),
    "by item": ("after", lambda epoch, i, item: epoch + item / STEPS),
    "whole epochs": ("after", lambda epoch, i, item: epoch),
    "every second": ("after", lambda epoch, i, item: None if item % 2 else False),
    "each epoch": ("epoch", lambda epoch, i, item: None),
}


class KilledError(Exception):
    pass


def train(worker, outer, habit, rates, point=lambda optimizer: None):
    """Fills `rates` by epoch and item. With no worker it is plain PyTorch."""
    when, argument = HABITS[habit]
    model = nn.Linear(1, 1, bias=False)
    optimizer = pt.Optimizer(sgd(model, 1), model, worker) if worker else sgd(model, 1)
    schedule = lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 1, 2, eta_min=0.1)

    def step_schedule(now, *place):
        if when == now and argument(*place) is not False:
            schedule.step(argument(*place))

    for epoch in optimizer.epochs("run", EPOCHS) if worker and outer != "range" else range(EPOCHS):
        batches = [[item] for item in range(STEPS)]
        if worker:
            shared = paceline.Pass(f"epoch {epoch}", STEPS, 1)
            batches = optimizer.steps(batches if outer == "loader" else shared)
        for i, (item,) in enumerate(batches):
            point(optimizer)
            step_schedule("before", epoch, i, int(item))
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
            rates[epoch, int(item)] = optimizer.param_groups[0]["lr"]
            step_schedule("after", epoch, i, int(item))
        point(optimizer)
        step_schedule("epoch", epoch, 0, 0)
    return rates


def rates_after_kills(job, outer, habit, *kills):
    """Each launch is killed once it has passed so many points."""
    rates = {}
    for kill_at in kills:
        with pytest.MonkeyPatch.context() as patch:
            points = itertools.count(-kill_at)

            def point(optimizer, points=points):
                if not next(points):
                    optimizer.ticket.wait()
                    patch.setattr(Schedules, "end_loop", lambda *_: None)  # A kill saves nothing.
                    raise KilledError

            with pytest.raises(KilledError), paceline.connect(job) as worker:
                train(worker, outer, habit, rates, point)
    with paceline.connect(job) as worker:
        return train(worker, outer, habit, rates)


@pytest.mark.parametrize(
    ("outer", "habit", "kills"),
    [
        ("epochs", "documented", [5, 1]),
        ("loader", "documented", [5]),
        ("loader", "documented", [7]),
        ("range", "by item", [7]),
        ("range", "from one", [6]),
        ("range", "whole epochs", [7]),
        ("range", "every second", [7]),
        ("range", "each epoch", [7]),
    ],
)
def test_a_kill_in_another_kind_of_script(job, outer, habit, kills):
    rates = rates_after_kills(job, outer, habit, *kills)
    assert rates == pytest.approx(train(None, outer, habit, {}), abs=1e-5)


@pytest.mark.parametrize(("outer", "habit"), [("epochs", "documented"), ("range", "before")])
def test_a_kill_at_any_point(job, tmp_path, outer, habit):
    paceline.checkpoint(tmp_path / "new", job)
    for kill_at in range(1, 2 * (STEPS + 1)):
        paceline.restore(tmp_path / "new", job, replace=True)
        rates = rates_after_kills(job, outer, habit, kill_at)
        assert rates == pytest.approx(train(None, outer, habit, {}), abs=1e-5), kill_at


@pytest.mark.parametrize("habit", ["documented", "before", "by item"])
@pytest.mark.parametrize(("saved_at", "undone_at"), [(5, 7), (7, 8), (0, 2), (2, 3)])
def test_a_rollback_within_a_pass(job, tmp_path, habit, saved_at, undone_at):
    points = itertools.count()

    def point(optimizer):
        if (now := next(points)) in (saved_at, undone_at) and now:
            optimizer.ticket.wait()
        if now == saved_at:
            paceline.checkpoint(tmp_path / "saved", job)
        elif now == undone_at:
            paceline.restore(tmp_path / "saved", job, replace=True)

    with paceline.connect(job) as worker:
        rates = train(worker, "range", habit, {}, point)
    assert rates == pytest.approx(train(None, "range", habit, {}), abs=1e-5)
