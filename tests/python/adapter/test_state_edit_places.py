"""An edit has a place in its script, through restarts, late workers, stops and rollbacks."""

import os
import signal
import sys
import threading
from contextlib import closing, suppress

import pytest
from state_support import (
    ROWS,
    Crash,
    Tally,
    halve,
    in_job,
    items,
    launch,
    on_ranks,
    roll_back,
    train,
    wrap,
)

import paceline
from paceline.torch.state import records


def reset(model, optimizer):
    """Each pass of items() then adds 6."""
    with optimizer.editing(repeatable=True) as is_done:
        model.steps.data.fill_(100)
    return is_done


@pytest.mark.parametrize("place", ["top", "above epochs", "in an epoch", "after a pass"])
def test_a_restart_in_mid_pass_does_not_repeat_the_edit_before_it(job, place):
    told = []
    for crash_at in 2, 2, None:
        with launch(job, name="w") as made:
            if place == "after a pass":
                train(*made, items("first"))
            if place != "in an epoch":
                told.append(reset(*made))
            for _ in made[1].epochs("run", 1) if "epoch" in place else [0]:
                if place == "in an epoch":
                    told.append(reset(*made))
                train(*made, items("day"), crash_at)
    assert (told, in_job(job, "steps")) == ([False, True, True], [106])


def test_a_restart_does_not_repeat_an_edit_on_top_of_a_named_one(job):
    for _ in range(2):
        with launch(job) as (model, optimizer):
            train(model, optimizer, items("day"))
            reset(model, optimizer)
            with optimizer.editing("decay"):
                model.steps.data.mul_(0.5)
    assert in_job(job, "steps") == [50]


@pytest.mark.parametrize("source", ["pass", "own", "files"])
@pytest.mark.parametrize("budget", [2, 6, None])
def test_each_days_script_makes_the_repeatable_edit_at_its_top(job, tmp_path, source, budget):
    (folder := tmp_path / "logs").mkdir()
    for day in range(2):
        (folder / f"{day}.txt").write_text(f"{day}\n" * 6)
        data = {"pass": items(f"day {day}"), "own": [[0]] * 6}.get(source)
        with launch(job, name="w") as (model, optimizer):
            assert not reset(model, optimizer)
            batches = optimizer.steps(data or paceline.FilePass("logs", folder, batch=1))
            for count, _ in enumerate(batches, 1):
                model([0]).backward()
                optimizer.step()
                if count == budget:
                    break
        assert in_job(job, "steps") == [100 + (budget or 6)]


@pytest.mark.parametrize("trains", [False, True])
def test_another_script_that_was_taken_for_a_restart_is_told_and_may_try_again(job, trains):
    def script():
        with launch(job) as made:
            reset(*made)
            if trains:
                train(*made, items("tuesday"))

    with launch(job) as made:
        reset(*made)
        train(*made, items("monday"), crash_at=2)
    with pytest.raises(paceline.InvalidArgument, match="Run this script again"):
        script()
    assert in_job(job, "steps") == [102]
    script()
    assert in_job(job, "steps") == [106 if trains else 100]


def test_a_slow_ranks_edit_counts_as_made_where_its_loop_ended(job):
    paceline.set_mode("async", job)
    ended, has_gone_on = threading.Barrier(2), threading.Event()

    def script(model, optimizer, rank):
        train(model, optimizer, items("first"))
        ended.wait(120)
        assert not rank or has_gone_on.wait(120)
        with optimizer.editing(repeatable=True):
            model.steps.data.fill_(100)
            model.rows.weight.data[rank] = 10
        train(model, optimizer, items("second"))
        has_gone_on.set()

    on_ranks(job, script)
    assert (in_job(job, "steps"), in_job(job)[:3]) == ([106], [11, 11, 2])


@pytest.mark.parametrize("has_edit", [False, True])
def test_only_a_rollback_past_a_repeatable_edit_raises(job, tmp_path, has_edit):
    with launch(job) as (model, optimizer):
        paceline.checkpoint(tmp_path / "False", job)
        reset(model, optimizer)
        paceline.checkpoint(tmp_path / "True", job)
        roll_back(job, tmp_path / str(has_edit), optimizer.worker)
        if has_edit:
            train(model, optimizer, items("day"))
        else:
            with pytest.raises(paceline.RolledBack, match="repeatable"):
                train(model, optimizer, items("day"))
    assert in_job(job, "steps") == [106 if has_edit else 0]


def test_a_repeatable_edit_after_a_step_is_refused(job):
    with launch(job) as (model, optimizer):
        for batch in optimizer.steps(items("day")):
            model(batch).backward()
            optimizer.step()
            with pytest.raises(paceline.InvalidArgument, match="before the batch's forward pass"):
                reset(model, optimizer)
    assert in_job(job, "steps") == [6]


@pytest.mark.parametrize("in_epochs", [False, True])
def test_yesterdays_name_at_the_top_is_refused_before_todays_loop(job, in_epochs):
    def day(name):
        with launch(job, Tally(4)) as (model, optimizer):
            with optimizer.editing("decay"):
                halve(model)
            for _ in optimizer.epochs(name, 1) if in_epochs else [0]:
                train(model, optimizer, items(name))

    day("monday")
    day("monday")
    with pytest.raises(paceline.InvalidArgument, match="a name of its own"):
        day("tuesday")
    assert in_job(job) == [3] * ROWS


@pytest.mark.parametrize("source", ["own", "files"])
@pytest.mark.parametrize("is_first", [False, True])
def test_yesterdays_name_is_refused_once_its_launch_has_ended(job, tmp_path, source, is_first):
    (folder := tmp_path / "logs").mkdir()

    def day(number, name, crashes=False):
        if not (file := folder / f"{number}.txt").exists():
            file.write_text(f"{number}\n" * 2)
            os.utime(file, (0, 0))
        with launch(job, Tally(8), name="w") as (model, optimizer):
            for edits in is_first, not is_first:
                if edits:
                    with optimizer.editing(name):
                        model.mark.data.mul_(0.5)
                    continue
                files = paceline.FilePass("logs", folder, batch=1)
                for _ in optimizer.steps(range(2) if source == "own" else files):
                    model([0]).backward()
                    optimizer.step()
            if crashes:
                raise Crash

    day(0, "decay", crashes=True)
    day(0, "decay")
    with pytest.raises(paceline.InvalidArgument, match="a name of its own"):
        day(1, "decay")
    day(1, "decay 1")
    assert in_job(job, "mark") == [2] * 4


def test_a_rank_may_restart_after_another_has_ended(job):
    for rank, crash_at in (0, None), (1, 1), (1, None):
        with launch(job, Tally(8), name=f"w{rank}", rank=rank) as (model, optimizer):
            with optimizer.editing("decay"):
                model.mark.data.mul_(0.5)
            train(model, optimizer, [[0]] * 2, crash_at)
    assert in_job(job, "mark") == [4] * 4


@pytest.mark.parametrize("last", ["first", "second"])
def test_a_restart_between_passes_does_not_repeat_the_edit_at_the_top(job, last):
    def script(day, crash_after=None):
        with launch(job, name="w") as made:
            reset(*made)
            for name in "first", "second":
                train(*made, items(f"{name} of {day}"))
                if name == crash_after:
                    raise Crash
        return in_job(job, "steps")

    script("monday", last)
    assert script("monday") == script("tuesday") == [112]


@pytest.mark.parametrize("how", ["failure", "signal"])
def test_an_exit_for_a_failure_or_a_signal_does_not_end_the_day(job, how):
    before = signal.signal(signal.SIGUSR1, lambda *_: sys.exit(0))
    try:
        with suppress(SystemExit), launch(job, name="w") as made:
            reset(*made)
            train(*made, items("first"))
            if how == "signal":
                signal.raise_signal(signal.SIGUSR1)
            sys.exit(1)
    finally:
        signal.signal(signal.SIGUSR1, before)
    with launch(job, name="w") as made:
        reset(*made)
        for name in "first", "second":
            train(*made, items(name))
    assert in_job(job, "steps") == [112]


def test_a_close_on_the_way_of_an_error_does_not_end_the_day(job):
    for crash_at in 2, None:
        with suppress(Crash), closing(paceline.connect(job, "w")) as worker:
            reset(*(made := wrap(worker)))
            train(*made, items("day"), crash_at)
    assert in_job(job, "steps") == [106]


@pytest.mark.parametrize("source", ["pass", "own"])
def test_an_edit_after_a_stopped_loop_is_refused_until_the_stop_is_cleared(job, source):
    with launch(job, Tally(4)) as (model, optimizer):
        for batch in optimizer.steps(items("day") if source == "pass" else [[0]] * 6):
            model(batch).backward()
            optimizer.step()
            optimizer.stop_job("early")
        with pytest.raises(paceline.InvalidArgument, match="clear_stop"), optimizer.editing("end"):
            model.mark.data.zero_()
        assert in_job(job, "mark") == [4] * 4
        optimizer.worker.clear_stop()
        with optimizer.editing("end"):
            model.mark.data.zero_()
    assert in_job(job, "mark") == [0] * 4


def run_epochs(made, name, count, last=None):
    for epoch in made[1].epochs(name, count):
        train(*made, items(f"{name} {epoch}"))
        if epoch == last:
            break


def test_a_restart_in_the_pass_after_finished_epochs_does_not_repeat_the_edit(job):
    for crash_at in 2, None, None:
        with launch(job, name="w") as made:
            run_epochs(made, "pretrain", 1)
            reset(*made)
            train(*made, items("tune"), crash_at)
    assert in_job(job, "steps") == [106]


@pytest.mark.parametrize("then", ["pass", "scoring", "decay", "own", "files"])
def test_an_edit_after_finished_epochs_that_may_be_a_new_days_is_refused(job, tmp_path, then):
    (folder := tmp_path / "logs").mkdir()

    def run(day, name=None):
        (folder / f"{day}.txt").write_text(f"{day}\n" * 6)
        data = {"own": [[0]] * 6, "files": paceline.FilePass("logs", folder, batch=1)}
        with launch(job, name="w") as (model, optimizer):
            run_epochs((model, optimizer), "pretrain", 1)
            with optimizer.editing(name, repeatable=name is None):
                model.steps.data.fill_(100 * (day + 1))
            if then == "decay":
                with optimizer.editing(f"decay {day}"):
                    model.steps.data.sub_(1)
            for _ in optimizer.steps([[0]]) if then == "scoring" else ():
                optimizer.skip()
            for _ in optimizer.steps(data.get(then, items(f"day {day}"))):
                model([0]).backward()
                optimizer.step()

    run(0)
    with pytest.raises(paceline.InvalidArgument, match="with the day in the name"):
        run(1)
    assert in_job(job, "steps") == [106 - (then == "decay")]
    run(1, "reset 1")
    assert in_job(job, "steps") == [206 - (then == "decay")]


@pytest.mark.parametrize("source", ["own", "files"])
@pytest.mark.parametrize("case", ["lost", "changes nothing", "leads up to a pass"])
def test_an_edit_after_a_pass_is_not_lost_once_its_launch_has_ended(job, tmp_path, source, case):
    (folder := tmp_path / "logs").mkdir()

    def run(day, crashes=False, pretrains=True):
        if not (file := folder / f"{day}.txt").exists():
            file.write_text(f"{day}\n" * 2)
            os.utime(file, (0, 0))
        with launch(job, name="w") as (model, optimizer):
            if pretrains:
                train(model, optimizer, items("pretrain"))
            with optimizer.editing(repeatable=True):
                model.steps.data.clamp_(max=100 if case == "changes nothing" else 1)
            if case == "leads up to a pass":
                train(model, optimizer, items("tune"))
            files = paceline.FilePass("logs", folder, batch=1)
            for _ in optimizer.steps(files if source == "files" else range(2)):
                model([0]).backward()
                optimizer.step()
            if crashes:
                raise Crash
        return in_job(job, "steps")[0]

    run(0, crashes=True)
    first = run(0)
    if source == "files":
        assert run(0) == first
    if case == "lost":
        with pytest.raises(paceline.InvalidArgument, match="leave out the finished pass pretrain"):
            run(1)
        assert in_job(job, "steps") == [first]
        assert run(1, pretrains=False) == 3
    else:
        assert run(1) == first + 2


def test_a_rank_may_restart_after_an_edit_and_anothers_end(job):
    for rank, crash_at in (0, None), (1, 1), (1, None):
        with launch(job, name=f"w{rank}", rank=rank) as made:
            train(*made, items("pretrain"))
            reset(*made)
            train(*made, [[0]] * 2, crash_at)
    assert in_job(job, "steps") == [105]


def test_a_worker_joins_own_batches_after_an_edit_whose_maker_is_there(job):
    def run(made):
        run_epochs(made, "pretrain", 1)
        reset(*made)
        train(*made, [[0]] * 2)

    with paceline.connect(job) as first:
        run(wrap(first))
        with first.paused(), launch(job) as late:
            run(late)
    assert in_job(job, "steps") == [104]


def test_two_ranks_make_an_edit_after_finished_epochs_once(job):
    def script(model, optimizer, rank):
        run_epochs((model, optimizer), "pretrain", 1)
        reset(model, optimizer)
        train(model, optimizer, items("tune"))

    for _ in range(2):
        on_ranks(job, script)
        assert in_job(job, "steps") == [106]


@pytest.mark.parametrize("last", [None, 0])
def test_a_higher_count_is_another_place_unless_the_epochs_are_over(job, last):
    for count in 1, 2:
        with launch(job) as made:
            run_epochs(made, "run", count, last)
            reset(*made)
            train(*made, items("tune"))
    assert in_job(job, "steps") == [100 if last is None else 106]


def test_a_repeatable_edit_after_a_preemption_does_not_end_the_epochs(job):
    for is_preempted in True, False:
        with launch(job) as (model, optimizer):
            for epoch in optimizer.epochs("run", 2):
                train(model, optimizer, items(f"run {epoch}"))
                if is_preempted:
                    optimizer.stop_job()
            assert not reset(model, optimizer)
            for _ in optimizer.steps([[0]]):
                optimizer.skip()
    assert (in_job(job, "steps"), in_job(job)) == ([100], [2] * ROWS)


def test_a_restart_needs_no_retry_that_came_before_an_edit(job):
    for is_first in True, False:
        with launch(job, name="w") as (model, optimizer):
            for _ in optimizer.epochs("run", 1, state := {"edits": 0}):
                if is_first:
                    with suppress(Crash):
                        train(model, optimizer, [[0]] * 4, crash_at=2)
                train(model, optimizer, [[0]] * 4)
                for name in "first", "second":
                    with optimizer.editing(name):
                        model.steps.data.mul_(0.5)
                    state["edits"] += 1
                    train(model, optimizer, items(name), 2 if is_first else None)
    assert (in_job(job, "steps"), state) == ([10.5], {"edits": 2})


def test_a_claim_on_an_upload_lapses_though_its_holder_stays(job, monkeypatch):
    monkeypatch.setattr(records, "_LEASE_SECONDS", 0)
    with paceline.connect(job) as first, paceline.connect(job) as second:
        holder, waiter = (records.Records(it, paceline.observe(job)) for it in (first, second))
        assert records.Claim(holder, "large").take()
        assert waiter.put_once("large", "x" * 2**20) == "x" * 2**20
