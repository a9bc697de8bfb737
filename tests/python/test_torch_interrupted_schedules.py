"""A short run is interrupted at every point, and has the rates of one that was left alone."""

import itertools
import random
import subprocess
import sys
from contextlib import suppress
from functools import partial

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler
from torch_support import in_threads, lockstep_job, sgd  # noqa: F401

import paceline
import paceline.torch as pt
from paceline._step import EmptyTicket
from paceline.torch._schedules import Schedules

EPOCHS, STEPS = 3, 3
TOTAL = EPOCHS * STEPS
POINTS = STEPS + 2  # Of an epoch: before its loop, after each step, and after the loop.
SHAPES = [
    lambda optimizer: lr_scheduler.ExponentialLR(optimizer, 0.9),
    lambda optimizer: lr_scheduler.LinearLR(optimizer, 0.1, 1.0, TOTAL),
    lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, TOTAL + 1),
]
# What yields the epochs, what the batches are, and when the scheduler is stepped or made.
LOOPS = [
    *itertools.product(["epochs"], ["pass", "loader"], ["step", "epoch", "anew"]),
    *itertools.product(["range"], ["pass"], ["step", "epoch", "second epoch", "anew"]),
]
OVERFLOWS = {0, 3, 5, 6}


class KilledError(Exception):
    pass


def train(worker, loop, seed, rates, point=lambda optimizer, epoch: None):
    """Fills `rates` by epoch and batch. With no worker it is plain PyTorch."""
    outer, data, when = loop
    draw = random.Random(f"{loop} {seed}")
    shape, losses = draw.choice(SHAPES), [draw.random() for _ in range(EPOCHS)]
    model = nn.Linear(1, 1, bias=False)
    optimizer = sgd(model, 1)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
    schedule = None if when == "anew" else shape(optimizer)
    plateau = None
    if outer == "epochs" and when != "anew":
        plateau = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
    for epoch in optimizer.epochs("run", EPOCHS) if worker and outer == "epochs" else range(EPOCHS):
        schedule = shape(optimizer) if when == "anew" else schedule
        batches = [[index] for index in range(STEPS)]
        if worker:
            shared = paceline.Pass(f"epoch {epoch}", STEPS, 1)
            batches = optimizer.steps(shared if data == "pass" else batches)
        point(optimizer, epoch)
        for batch in batches:
            rates[epoch, int(batch[0])] = optimizer.param_groups[0]["lr"]
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
            if when in ("step", "anew"):
                schedule.step()
            point(optimizer, epoch)
        point(optimizer, None)
        if when == "epoch" or (when == "second epoch" and epoch % 2):
            schedule.step()
        if plateau:
            plateau.step(losses[epoch])
        if when == "anew":
            optimizer.param_groups[0]["lr"] = 1


def differing(rates, loop, seed):
    """The batches whose rates are not PyTorch's."""
    train(None, loop, seed, expected := {})
    return {it for it in expected if rates[it] != pytest.approx(expected[it])}


@pytest.fixture
def restart_job(job, tmp_path):
    """Takes the job back to when it was new, which is faster than making another."""
    paceline.checkpoint(tmp_path / "new", job)
    return lambda: paceline.restore(tmp_path / "new", job, replace=True)


def wrong_after_a_kill(job, loop, kill_at):
    rates, points = {}, itertools.count()
    with pytest.MonkeyPatch.context() as patch:

        def point(optimizer, _):
            if next(points) == kill_at:
                optimizer.ticket and optimizer.ticket.wait()
                patch.setattr(Schedules, "end_loop", lambda *_: None)  # A kill saves nothing.
                raise KilledError

        with pytest.raises(KilledError), paceline.connect(job) as worker:
            train(worker, loop, kill_at, rates, point)
    with paceline.connect(job) as worker:
        train(worker, loop, kill_at, rates)
    return differing(rates, loop, kill_at)


@pytest.mark.parametrize("loop", LOOPS, ids=" ".join)
def test_a_kill_at_any_point(job, restart_job, loop):
    for kill_at in range(EPOCHS * POINTS):
        restart_job()
        assert not wrong_after_a_kill(job, loop, kill_at), kill_at


@pytest.mark.parametrize("by_epoch", [False, True])
@pytest.mark.parametrize("count", [1, 2])
def test_a_kill_at_a_schedules_first_step_changes_no_weight(job, count, by_epoch):
    def run(worker, is_killed=False):
        model = nn.Sequential(nn.BatchNorm1d(1), nn.Linear(1, 1))
        nn.init.zeros_(model[1].bias)
        with suppress(KilledError), worker:
            optimizer = pt.Optimizer(sgd(model, 1), model, worker)
            schedule = lr_scheduler.ExponentialLR(optimizer, 0.5)
            for _ in optimizer.steps(paceline.Pass("day", 3 * count, 1)):
                optimizer.zero_grad()
                model(torch.ones(2, 1)).mean().backward()
                optimizer.step()
                if not by_epoch:
                    schedule.step()
                if is_killed:
                    optimizer.ticket.wait()
                    raise KilledError
            return model[1].bias.item(), model[0].running_mean.item()

    def launch(is_killed):
        workers = [paceline.connect(job) for _ in range(count)]
        return in_threads(*[partial(run, worker, is_killed) for worker in workers])[0]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Schedules, "end_loop", lambda *_: None)
        launch(is_killed=True)
    assert launch(is_killed=False) == pytest.approx((-3 if by_epoch else -1.75, 1 - 0.9**3))


@pytest.mark.parametrize("habit", ["warm-up, then decay", "every third"])
def test_a_kill_in_any_batch_keeps_what_the_script_did_to_its_schedulers(job, restart_job, habit):
    def run(worker, rates, kill_at=None):
        model = nn.Linear(1, 1)
        optimizer, batches = sgd(model, 1), [[item] for item in range(TOTAL)]
        if worker:
            optimizer = pt.Optimizer(optimizer, model, worker)
            batches = optimizer.steps(paceline.Pass("day", TOTAL, 1))
        warm_up = lr_scheduler.LinearLR(optimizer, 0.1, total_iters=20)
        decay = lr_scheduler.ExponentialLR(optimizer, 0.9)
        for [item] in batches:
            if item == kill_at:
                raise KilledError
            rates[int(item)] = optimizer.param_groups[0]["lr"]
            optimizer.zero_grad()
            model.weight.sum().backward()
            optimizer.step()
            if habit != "every third":
                (warm_up if warm_up.last_epoch < 3 else decay).step()
            elif item % 3 == 2:
                decay.step()

    run(None, expected := {})
    for kill_at in range(TOTAL):
        restart_job()
        rates = {}
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Schedules, "end_loop", lambda *_: None)
            with pytest.raises(KilledError), paceline.connect(job) as worker:
                run(worker, rates, kill_at)
        with paceline.connect(job) as worker:
            run(worker, rates)
        assert rates == pytest.approx(expected), kill_at


@pytest.mark.parametrize("outer", ["epochs", "range"])
def test_kills_in_passes_of_one_step(job, outer):
    def run(worker, rates, kill_at):
        model = nn.Linear(1, 1)
        optimizer = pt.Optimizer(sgd(model, 1), model, worker)
        decay = lr_scheduler.ExponentialLR(optimizer, 0.5)
        for epoch in optimizer.epochs("run", 5) if outer == "epochs" else range(5):
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 1, 1)):
                rates[epoch] = optimizer.param_groups[0]["lr"]
                optimizer.zero_grad()
                model.weight.sum().backward()
                optimizer.step()
                decay.step()
                optimizer.ticket.wait(60)
                if epoch == kill_at and not isinstance(optimizer.ticket, EmptyTicket):
                    raise KilledError

    rates = {}
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Schedules, "end_loop", end_unless_killed)
        for kill_at in 0, 1, 3, None:
            with suppress(KilledError), paceline.connect(job) as worker:
                run(worker, rates, kill_at)
    assert rates == {epoch: 0.5**epoch for epoch in range(5)}


@pytest.mark.parametrize("data", ["pass", "list"])
def test_a_dropped_step_does_not_count(job, data):
    def run(worker, evict_at=()):
        model, seen = nn.Linear(1, 1), {}
        optimizer, batches = sgd(model, 1), [[item] for item in range(TOTAL)]
        if worker:
            optimizer = pt.Optimizer(optimizer, model, worker)
            batches = optimizer.steps(paceline.Pass("day", TOTAL, 1) if data == "pass" else batches)
        schedules = [shape(optimizer) for shape in SHAPES[:2]]
        for count, [item] in enumerate(batches):
            seen[int(item)] = optimizer.param_groups[0]["lr"]
            optimizer.zero_grad()
            model.weight.sum().backward()
            if count in evict_at:
                command = [sys.executable, "-m", "paceline", "evict", worker.name, "--job", job]
                subprocess.run(command, check=True)
            optimizer.step()
            optimizer.param_groups[0]["steps"] = count
            for each in schedules:
                each.step()
        assert optimizer.param_groups[0]["steps"] >= TOTAL - 1 + len(evict_at)
        return seen

    with paceline.connect(job) as worker:
        assert run(worker, evict_at={0, 5}) == pytest.approx(run(None))


def train_with_overflows(worker, data, habit, rates, after_step=lambda index, optimizer: None):
    """Three days of three batches. With no worker it is plain PyTorch."""
    model, scaler = nn.Linear(1, 1), torch.amp.GradScaler("cpu")
    optimizer = pt.Optimizer(sgd(model, 1), model, worker) if worker else sgd(model, 1)
    decay = lr_scheduler.ExponentialLR(optimizer, 0.9)
    if habit == "in a hook":
        optimizer.register_step_post_hook(lambda *_: decay.step())
    for day in range(3):
        batches = [[item] for item in range(3)]
        if worker and data == "cursor":
            batches = optimizer.steps(batches[max(int(worker.cursor or 0) - 3 * day, 0) :])
        elif worker:
            batches = optimizer.steps(paceline.Pass(f"day {day}", 3, 1))
        for [item] in batches:
            index, scale = 3 * day + int(item), scaler.get_scale()
            rates[index] = optimizer.param_groups[0]["lr"]
            optimizer.zero_grad()
            scaler.scale(model.weight.sum() * (torch.inf if index in OVERFLOWS else 1)).backward()
            cursor = {"cursor": b"%d" % (index + 1)} if worker and data == "cursor" else {}
            scaler.step(optimizer, **cursor)
            scaler.update()
            if habit == "always" or (habit == "unless skipped" and scaler.get_scale() >= scale):
                decay.step()
            after_step(index, optimizer)


@pytest.mark.parametrize(
    ("data", "habit"),
    [("pass", "always"), ("cursor", "always"), ("pass", "in a hook"), ("cursor", "unless skipped")],
)
def test_a_kill_right_after_an_overflow(job, restart_job, data, habit):
    def kill_at(place, index, optimizer):
        if index == place:
            optimizer.ticket.wait(60)
            raise KilledError

    train_with_overflows(None, data, habit, expected := {})
    for place in sorted(OVERFLOWS | {1}):
        restart_job()
        rates, name = {}, f"worker {place}"
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Schedules, "end_loop", end_unless_killed)
            with pytest.raises(KilledError), paceline.connect(job, name=name) as worker:
                train_with_overflows(worker, data, habit, rates, partial(kill_at, place))
        with paceline.connect(job, name=name) as worker:
            train_with_overflows(worker, data, habit, rates)
        assert rates == pytest.approx(expected), place


def end_unless_killed(schedules, finished, timeout, end_loop=Schedules.end_loop):
    if finished:
        end_loop(schedules, finished, timeout)


@pytest.mark.parametrize("habit", ["always", "unless skipped"])
def test_a_rollback_to_right_after_an_overflow(job, habit, tmp_path):
    def after_step(index, optimizer):
        if index == 3 and not (tmp_path / "saved").exists():
            optimizer.ticket.wait(60)
            paceline.checkpoint(tmp_path / "saved", job)
        elif index == 4 and not worker.rolled_back_at:
            optimizer.ticket.wait(60)
            paceline.restore(tmp_path / "saved", job, replace=True)

    train_with_overflows(None, "pass", habit, expected := {})
    with paceline.connect(job) as worker:
        train_with_overflows(worker, "pass", habit, rates := {}, after_step)
    assert rates == pytest.approx(expected)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("outer", ["epochs", "range"])
def test_a_rollback_to_any_point_of_the_pass(job, restart_job, outer, restarts, tmp_path):
    loop = outer, "pass", "step"
    for seed, (epoch, steps) in enumerate(itertools.product(range(EPOCHS), range(STEPS - 1))):
        rates, saved, points = {}, tmp_path / str(seed), itertools.count()
        story = {steps: "save", STEPS - 1: "restore"}

        def point(optimizer, now, epoch=epoch, saved=saved, points=points, story=story):
            event = story.get(next(points)) if now == epoch else None
            if event and optimizer.ticket:
                optimizer.ticket.wait()
            if event == "save":
                paceline.checkpoint(saved, optimizer.worker.job)
            elif event == "restore" and restarts:
                story[next(points) + 2] = "restore again"
                raise KilledError
            elif event:
                paceline.restore(saved, optimizer.worker.job, replace=True)

        restart_job()
        for _ in range(1 + restarts):
            with suppress(KilledError), paceline.connect(job) as worker:
                before = worker.rolled_back_at
                train(worker, loop, seed, rates, point)
                assert worker.rolled_back_at > before
        assert not differing(rates, loop, seed), (epoch, steps)
