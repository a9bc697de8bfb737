"""A schedule goes on from one launch to the next, and ends where it would under DDP."""

import contextlib
from functools import partial

import pytest
from loop_support import command
from state_support import Crash, in_job, items, launch, on_ranks, roll_back, wrap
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
