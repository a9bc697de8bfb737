"""A schedule goes on from one launch to the next, and ends where it would under DDP."""

import contextlib
import random
import threading
import time
from argparse import Namespace
from functools import partial

import numpy as np
import pytest
from loop_support import command
from state_support import (
    Crash,
    Stateful,
    in_job,
    items,
    launch,
    on_ranks,
    roll_back,
    wrap,
    write_log,
)
from torch.optim.lr_scheduler import LambdaLR, OneCycleLR, StepLR
from torch.utils.data import DataLoader, DistributedSampler

import paceline


def positions(model, optimizer, scheduler, batches, crash_at=None, **options):
    seen = []
    for _ in optimizer.steps(batches, scheduler=scheduler, **options):
        if len(seen) == crash_at:
            optimizer.ticket.wait()
            raise Crash
        seen.append(scheduler.last_epoch)
        optimizer.backward(model([0]), 1)
        optimizer.step()
        scheduler.step()
    return seen


def steady(optimizer):
    return StepLR(optimizer, 1, gamma=1)


def days(job, names, make=steady, in_epochs=False, crash_at=None, **options):
    """Each has three steps. Gives the positions of the last one's."""
    seen = None
    with launch(job, **options) as (model, optimizer):
        scheduler = make(optimizer)
        for name in names:
            for _ in optimizer.epochs(name, 1) if in_epochs else [0]:
                seen = positions(model, optimizer, scheduler, items(name, 4), crash_at)
    return seen


@pytest.mark.parametrize("in_epochs", [False, True])
def test_a_run_whose_launches_each_have_one_day_has_one_schedule(job, in_epochs):
    day = partial(days, job, run="january", in_epochs=in_epochs)
    assert day("a") == [0, 1, 2]
    day("b", crash_at=1)
    assert day("b") == [4, 5]
    assert not day("a")
    assert day("c") == [6, 7, 8]
    assert days(job, "d", run="february", in_epochs=in_epochs) == [0, 1, 2]


def test_a_launch_may_have_any_of_the_earlier_days_too(job):
    seen = [days(job, names, run="january") for names in ("a", "b", "abc", "bd", "ae")]
    assert [it[0] for it in seen] == [0, 3, 6, 9, 12]


def test_a_rollback_takes_the_days_schedule_back(job, tmp_path):
    days(job, "a", run="january")
    paceline.checkpoint(tmp_path / "a", job)
    days(job, "b", run="january")
    roll_back(job, tmp_path / "a")
    assert days(job, "c", run="january") == [3, 4, 5]


def test_a_day_with_another_scheduler_needs_another_run(job):
    other = partial(StepLR, step_size=2, gamma=1)
    days(job, "c", run="january")
    with pytest.raises(paceline.InvalidArgument, match=r"other rates or settings.*run="):
        days(job, "d", other, run="january")
    assert days(job, "d", run="january") == [3, 4, 5]


def decay(position, steps):
    return max(1 - position / steps, 0)


@pytest.mark.parametrize(
    "formula",
    [lambda steps: lambda it: decay(it, steps), lambda steps: partial(decay, steps=steps)],
)
def test_a_relaunch_whose_scheduler_has_another_function_is_refused(job, formula):
    days(job, "a", partial(LambdaLR, lr_lambda=formula(3)), crash_at=1)
    with pytest.raises(paceline.InvalidArgument, match="function of scheduler 0"):
        days(job, "a", partial(LambdaLR, lr_lambda=formula(6)))
    assert days(job, "a", partial(LambdaLR, lr_lambda=formula(3))) == [1, 2]


def test_the_operators_min_workers_sizes_no_schedule(job):
    command(job, "set", "min_workers=2")
    with pytest.raises(paceline.InvalidArgument, match=r"min_workers=2.*workers=N"):
        days(job, "a")
    assert not any(in_job(job))


@pytest.mark.parametrize(
    ("count", "source"),
    [(22, "loader"), (23, "loader"), (22, "pass"), (22, "plain loader"), (21, "sampler")],
)
def test_with_drop_last_an_epoch_has_as_many_positions_as_under_ddp(job, count, source):
    def script(model, optimizer, rank):
        sampler = DistributedSampler(range(count), 2, rank, drop_last=source == "sampler")
        loader = DataLoader(range(count), 2, sampler=sampler, drop_last=source != "sampler")
        scheduler, ends = steady(optimizer), []
        for epoch in optimizer.epochs("run", 3):
            batches = {
                "pass": paceline.Pass(str(epoch), count, 2, drop_last=True),
                "plain loader": DataLoader(range(count), 2, drop_last=True),
            }.get(source, loader)
            seen = positions(model, optimizer, scheduler, batches, shared=source != "pass")
            assert {it // len(loader) for it in seen} <= {epoch}
            ends.append(scheduler.last_epoch / len(loader))
        return ends

    assert on_ranks(job, script, workers=2) == [[1, 2, 3]] * 2


def test_a_cycle_that_is_too_short_stays_at_its_last_rate(worker, caplog):
    model, optimizer = wrap(worker)
    cycle = OneCycleLR(optimizer, 1, total_steps=4, cycle_momentum=False)
    assert positions(model, optimizer, cycle, items("all")) == [0, 1, 2, 3, 3, 3]
    assert positions(model, optimizer, cycle, items("more", 6)) == [3, 3]
    assert caplog.text.count("stays at its last rate") == 1


def test_a_cycle_for_each_day_begins_anew_in_the_unnamed_run_and_needs_its_own_named_one(job):
    cycle = partial(OneCycleLR, max_lr=1, total_steps=3, cycle_momentum=False)
    assert days(job, "a", cycle) == days(job, "b", cycle) == days(job, "c", cycle, run="c")
    with pytest.raises(paceline.InvalidArgument, match=r"end of its OneCycleLR.*run="):
        days(job, "d", cycle, run="c")


def test_a_cycle_that_is_whole_epochs_short_stays_at_its_last_rate(worker, caplog):
    model, optimizer = wrap(worker)
    cycle = OneCycleLR(optimizer, 1, total_steps=3, cycle_momentum=False)
    epochs = optimizer.epochs("run", 3)
    seen = [positions(model, optimizer, cycle, items(str(it), 4)) for it in epochs]
    assert seen == [[0, 1, 2], [2, 2, 2], [2, 2, 2]]
    assert "stays at its last rate" in caplog.text


def test_a_scheduler_that_is_made_anew_for_each_day_begins_at_0_in_any_launch(job):
    def script(names, crash_in=None):
        with contextlib.suppress(Crash), paceline.connect(job) as worker:
            for name in names:
                model, optimizer = wrap(worker, run="january")
                crash_at = 1 if name == crash_in else None
                seen.extend(
                    positions(model, optimizer, steady(optimizer), items(name, 4), crash_at)
                )

    seen = []
    script("ab", crash_in="b")
    script("bc")
    script("d")
    assert seen == [0, 1, 2, *[1, 2], *[0, 1, 2] * 2]


def test_a_function_with_state_is_called_only_for_the_runs_positions(job):
    called = set()
    days(job, "a", partial(LambdaLR, lr_lambda=lambda it: called.add(it) or 1), run="january")
    assert called == {0, 1, 2, 3}


def test_a_schedule_that_0_10_0_has_begun_goes_on_rounding_up(job):
    with launch(job, workers=2) as (model, optimizer):
        optimizer._rig.course.require_same("the schedule", {"Optimizer(workers=)": 2})
        positions(model, optimizer, scheduler := steady(optimizer), items("a", 4, drop_last=True))
    assert scheduler.last_epoch == 2


class Decay:
    def __init__(self, steps):
        self.sizes = {"steps": [steps]}

    def __call__(self, position):
        return decay(position, self.sizes.get("steps")[0])


@pytest.mark.parametrize(
    "formula",
    [
        lambda steps: Decay(steps).__call__,
        lambda steps: partial(lambda it, args: decay(it, args.n), args=Namespace(n=steps)),
        lambda steps: partial(lambda it, all: decay(it, len(all)), all=DataLoader(range(steps))),
        lambda steps: lambda it: 0.1 ** sum(it >= each for each in [1, steps]),
        lambda steps: lambda it: np.cos(it / steps) * np.interp(it, [0, 1], [0.5, 1]),
    ],
)
def test_a_function_that_reads_other_objects_is_compared_too(job, formula):
    test_a_relaunch_whose_scheduler_has_another_function_is_refused(job, formula)


def test_a_restart_takes_a_function_that_reads_the_state_for_the_same(job):
    seen = []
    for crash_in in 1, None:
        with launch(job, run="day") as (model, optimizer):
            state = {"factor": 1}
            scheduler = LambdaLR(optimizer, lambda _, state=state: state["factor"])
            for epoch in optimizer.epochs("run", 2, state):
                crash_at = 1 if epoch == crash_in else None
                seen += positions(model, optimizer, scheduler, items(f"{epoch}", 4), crash_at)
                state["factor"] /= 2
    assert seen == [0, 1, 2, 4, 5]


@pytest.mark.parametrize("draw", [random.random, np.random.rand, time.time])
def test_a_function_that_never_gives_the_same_is_not_compared(job, draw):
    make = partial(LambdaLR, lr_lambda=lambda it: 1 if it < 9 else draw())
    days(job, "a", make, crash_at=1)
    assert days(job, "a", make) == [1, 2]


def daily_loops(day, folder, shape):
    """Each has two steps for each day."""
    for kind in shape.split():
        if kind.startswith("files"):
            (folder / kind).mkdir(exist_ok=True)
            if not (log := folder / kind / f"{day}.log").exists():
                write_log(log, f"{kind} {day}\n" * 2)
            yield paceline.FilePass(kind, folder / kind, 1), {}
        elif kind == "source":
            yield Stateful(range(2 * day + 2)), {"name": "clicks"}
        else:
            yield items(f"{kind} {day}" if kind == "pass" else kind, 6), {}


def daily_launch(job, folder, shape, day, crash_at=None):
    def train(loop):
        for _ in loop:
            if len(seen) == crash_at:
                optimizer.ticket and optimizer.ticket.wait()
                raise Crash
            seen.append(scheduler.last_epoch)
            optimizer.backward(model([0]), 1)
            optimizer.step()

    seen, (above, _, within) = [], shape.partition("|")
    with launch(job, name="w", run="january") as (model, optimizer):
        scheduler = steady(optimizer)
        for batches, options in daily_loops(day, folder, above):
            train(optimizer.steps(batches, scheduler=scheduler, **options))
        for batches, options in daily_loops(day, folder, within):
            for _ in optimizer.epochs(f"day {day}", 9):
                train(optimizer.steps(batches, scheduler=scheduler, **options or {"limit": 1}))
                if optimizer.ran_out:
                    optimizer.stop_job()
    return seen


@pytest.mark.parametrize("crashes", [False, True])
@pytest.mark.parametrize(
    "shape",
    ["files pass", "pass files", "files files2", "files once", "|files", "|source", "files|files2"],
)
def test_data_that_lasts_for_days_counts_once(job, tmp_path, shape, crashes):
    seen = []
    for day in range(3):
        for crash_at in [1, 2, None, None] if crashes else [None]:
            seen += daily_launch(job, tmp_path, shape, day, crash_at)
    loops = len(shape.replace("|", " ").split())
    assert seen == list(range(8 if "once" in shape else 6 * loops))


def test_a_restart_that_finds_more_files_goes_on_in_the_pass_after_them(job, tmp_path):
    seen = daily_launch(job, tmp_path, "files once", 0, crash_at=3)
    assert seen + daily_launch(job, tmp_path, "files once", 1) == [0, 1, 2, 2, 3, 5]


def test_a_queue_that_each_days_epochs_draw_on_counts_once(job):
    seen = []
    for day in range(3):
        with launch(job, run="january") as (model, optimizer):
            scheduler = steady(optimizer)
            for _ in optimizer.epochs(f"day {day}", 2):
                seen += positions(model, optimizer, scheduler, range(2), resumes_itself=True)
    assert seen == list(range(12))


@pytest.mark.parametrize("catches_up", ["cd", "abcd"])
def test_a_launch_with_a_new_scheduler_for_each_of_two_days_goes_on_as_others_have(job, catches_up):
    seen = []
    for names in "a", "b", catches_up, "e":
        with paceline.connect(job) as worker:
            for name in names:
                model, optimizer = wrap(worker, run="january")
                seen += positions(model, optimizer, steady(optimizer), items(name, 4))
    assert seen == list(range(15))


def test_a_function_that_locks_appends_or_draws_is_left_alone(job):
    def locking(_):
        with lock:
            return 1

    def appending(position, kept):
        kept += [position]
        return 1

    lock, kept, random = threading.Lock(), [], np.random.default_rng(0)
    formulas = locking, partial(appending, kept=kept), lambda it: 1 if it < 9 else random.random()
    for at, formula in enumerate(formulas):
        assert days(job, str(at), partial(LambdaLR, lr_lambda=formula), run=str(at)) == [0, 1, 2]
    assert max(kept) == 3
    assert random.random() == np.random.default_rng(0).random()
