"""An edit has a place in its run, through restarts, late workers, stops and rollbacks."""

import threading
from contextlib import nullcontext, suppress

import pytest
from state_support import (
    ROWS,
    Crash,
    Tally,
    in_job,
    items,
    launch,
    on_ranks,
    roll_back,
    train,
    write_log,
)

import paceline
from paceline import _records as records


def reset(model, optimizer, name="reset"):
    """Each pass of items() then adds 6."""
    with optimizer.editing(name) as is_done:
        model.steps.data.fill_(100)
    return is_done


def run_epochs(made, name, count, last=None):
    for epoch in made[1].epochs(name, count):
        train(*made, items(f"{name} {epoch}"))
        if epoch == last:
            made[1].stop_job()
            break


@pytest.mark.parametrize("place", ["top", "above epochs", "after a pass", "after epochs"])
def test_a_restart_in_mid_pass_does_not_repeat_the_edit_before_it(job, place):
    told = []
    for crash_at in 2, 2, None, None:
        with launch(job, run="day") as made:
            if place == "after a pass":
                train(*made, items("first"))
            if place == "after epochs":
                run_epochs(made, "first", 1)
            told.append(reset(*made))
            for _ in made[1].epochs("run", 1) if place == "above epochs" else [0]:
                train(*made, items("day"), crash_at)
    assert (told, in_job(job, "steps")) == ([False, True, True, True], [106])


def test_a_restart_does_not_repeat_an_edit_on_top_of_a_later_one(job):
    for _ in range(2):
        with launch(job, run="day") as (model, optimizer):
            train(model, optimizer, items("day"))
            reset(model, optimizer)
            with optimizer.editing("decay"):
                model.steps.data.mul_(0.5)
    assert in_job(job, "steps") == [50]


@pytest.mark.parametrize("last", ["first", "second"])
def test_a_restart_between_passes_does_not_repeat_the_edit_at_the_top(job, last):
    def script(day, crash_after=None):
        with launch(job, run=day) as made:
            reset(*made)
            for name in "first", "second":
                train(*made, items(f"{name} of {day}"))
                if name == crash_after:
                    raise Crash
        return in_job(job, "steps")

    script("monday", last)
    assert script("monday") == script("tuesday") == [112]


@pytest.mark.parametrize("source", ["pass", "own", "files"])
@pytest.mark.parametrize("budget", [2, 6, None])
def test_each_days_run_makes_the_edit_after_its_finished_pretraining(job, tmp_path, source, budget):
    (folder := tmp_path / "logs").mkdir()
    for day in range(2):
        write_log(folder / f"{day}.txt", f"{day}\n" * 6)
        data = {"pass": items(f"day {day}"), "own": [[0]] * 6}.get(source)
        with launch(job, run=f"day {day}", takes_over=budget is not None) as (model, optimizer):
            train(model, optimizer, items("pretraining", if_begun="continue"))
            assert not reset(model, optimizer)
            batches = optimizer.steps(data or paceline.FilePass("logs", folder, batch=1))
            for count, _ in enumerate(batches, 1):
                model([0]).backward()
                optimizer.step()
                if count == budget:
                    break
        assert (in_job(job, "steps"), in_job(job)[-1]) == ([100 + (budget or 6)], 1)


@pytest.mark.parametrize("place", ["top", "between passes"])
def test_an_edit_cannot_be_added_where_its_run_has_gone_on(job, place):
    def script(edits, crash_at=None):
        with launch(job, run="day") as made:
            if place == "between passes":
                train(*made, items("first"))
            if edits:
                reset(*made)
            train(*made, items("second"), crash_at)

    script(edits=False, crash_at=2)
    with pytest.raises(paceline.InvalidArgument, match="passed its place"):
        script(edits=True)
    script(edits=False)
    assert in_job(job, "steps") == [6 if place == "top" else 12]


def test_a_slow_ranks_edit_is_skipped_once_another_has_made_it(job):
    paceline.set_mode("async", job)
    has_gone_on = threading.Event()

    def script(model, optimizer, rank):
        assert not rank or has_gone_on.wait(120)
        run_epochs((model, optimizer), "first", 1)
        is_done = reset(model, optimizer)
        train(model, optimizer, items("second"))
        has_gone_on.set()
        return is_done

    assert on_ranks(job, script, run="day") == [False, True]
    assert in_job(job, "steps") == [106]


def test_two_ranks_make_an_edit_after_epochs_once(job):
    def script(model, optimizer, rank):
        run_epochs((model, optimizer), "pretrain", 1)
        reset(model, optimizer)
        train(model, optimizer, items("tune"))

    for _ in range(2):
        on_ranks(job, script, run="day")
        assert in_job(job, "steps") == [106]


def test_a_rank_may_restart_after_an_edit_and_anothers_end(job):
    for rank, crash_at in (0, None), (1, 1), (1, None):
        with launch(job, rank=rank, run="day") as made:
            train(*made, items("pretrain"))
            reset(*made)
            train(*made, items(f"of rank {rank}"), crash_at)
    assert in_job(job, "steps") == [112]


@pytest.mark.parametrize("has_edit", [False, True])
def test_only_a_rollback_past_an_edit_raises(job, tmp_path, has_edit):
    with launch(job, run="day") as (model, optimizer):
        paceline.checkpoint(tmp_path / "False", job)
        reset(model, optimizer)
        paceline.checkpoint(tmp_path / "True", job)
        roll_back(job, tmp_path / str(has_edit), optimizer.worker)
        if has_edit:
            train(model, optimizer, items("day"))
        else:
            with pytest.raises(paceline.RolledBack, match=r"editing\('reset'\)"):
                train(model, optimizer, items("day"))
    assert in_job(job, "steps") == [106 if has_edit else 0]


@pytest.mark.parametrize("ends_by", ["a stop", "a break"])
def test_an_edit_after_an_unfinished_pass_waits_for_its_end(job, ends_by):
    with launch(job, Tally(4), run="day") as (model, optimizer):
        for batch in optimizer.steps(items("day")):
            model(batch).backward()
            optimizer.step()
            if ends_by == "a break":
                break
            optimizer.stop_job("early")
        with pytest.raises(paceline.InvalidArgument, match="a restart would go on in it"):
            reset(model, optimizer)
        assert in_job(job, "steps")[0] <= 1
        optimizer.worker.clear_stop()
        train(model, optimizer, items("day"))
        reset(model, optimizer)
    assert (in_job(job, "steps"), in_job(job)) == ([100], [5] * ROWS)


@pytest.mark.parametrize("last", [None, 0])
def test_a_higher_count_before_an_edit_is_refused_unless_the_epochs_are_over(job, last):
    def script(count):
        with launch(job, run="day") as made:
            run_epochs(made, "run", count, last)
            reset(*made)

    script(1)
    with pytest.raises(ValueError, match="another name") if last is None else nullcontext():
        script(2)
    assert (in_job(job, "steps"), in_job(job)) == ([100], [1] * ROWS)


def test_an_edit_after_a_preemption_does_not_end_the_epochs(job):
    for is_preempted in True, False:
        with launch(job, run="day") as (model, optimizer):
            with suppress(paceline.Stopped):
                for epoch in optimizer.epochs("run", 2):
                    train(model, optimizer, items(f"run {epoch}"))
                    if is_preempted:
                        optimizer.worker.stop_job()
            refusal = pytest.raises(ValueError, match="Only the same epochs")
            with refusal if is_preempted else nullcontext():
                assert not reset(model, optimizer)
    assert (in_job(job, "steps"), in_job(job)) == ([100], [2] * ROWS)


def test_a_claim_on_an_upload_lapses_though_its_holder_stays(job, monkeypatch):
    monkeypatch.setattr(records, "_LEASE_SECONDS", 0)
    with paceline.connect(job) as first, paceline.connect(job) as second:
        holder, waiter = (records.Records(it, paceline.observe(job)) for it in (first, second))
        assert records.Claim(holder, "large").take()
        assert waiter.put_once("large", "x" * 2**20) == "x" * 2**20
