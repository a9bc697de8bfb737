"""A run is one execution of a script. A job's runs take turns."""

from contextlib import nullcontext, suppress

import pytest
from state_support import (
    ROWS,
    Crash,
    in_job,
    items,
    launch,
    on_ranks,
    roll_back,
    share_of,
    train,
    wrap,
    write_log,
)
from torch.utils.data import DataLoader

import paceline
from paceline._records import Records
from paceline.torch.state import runs


def script(job, run, batches=None, crash_at=None, **options):
    with launch(job, run=run, **options) as made:
        if batches is not None:
            train(*made, batches, crash_at)


@pytest.mark.parametrize(("first", "second"), [("a", "b"), ("", "b"), ("a", "")])
@pytest.mark.parametrize("crash_at", [2, None])
@pytest.mark.parametrize(("if_begun", "trained"), [("continue", 0), ("again", 1)])
def test_anothers_pass_is_refused_until_the_script_says_what_it_means(
    job, first, second, crash_at, if_begun, trained
):
    script(job, first, items("all"), crash_at)
    before = in_job(job)
    with pytest.raises(ValueError, match=r"if_begun='continue'.*if_begun='again'"):
        script(job, second, items("all"), takes_over=True)
    assert in_job(job) == before
    for crashes_at in 1, None, None:
        script(job, second, items("all", if_begun=if_begun), crashes_at)
    assert in_job(job) == [1 + trained * it for it in before]


def test_a_run_continues_the_latest_try_of_a_pass(job):
    script(job, "a", items("all"))
    script(job, "b", items("all", if_begun="again"), crash_at=2)
    script(job, "c", items("all", if_begun="continue"), takes_over=True)
    assert in_job(job) == [2] * ROWS


@pytest.mark.parametrize("name", ["all", "p" * 255])
def test_a_loaders_pass_is_trained_again_under_any_name(job, name):
    for run in "a", "b", "b":
        shared = items(name, if_begun="again")
        script(job, run, DataLoader(range(ROWS), batch_sampler=shared))
    assert in_job(job) == [2] * ROWS


def test_a_pass_from_before_the_job_had_runs_is_the_unnamed_runs(job):
    with paceline.connect(job) as worker:
        for step, _ in worker.steps(items("all", ROWS)):
            step.push()
    with pytest.raises(ValueError, match="the run with no name has begun or finished"):
        script(job, "a", items("all", ROWS))
    script(job, "", items("all", ROWS))
    assert in_job(job) == [0] * ROWS


def test_a_runs_own_pass_needs_no_fingerprint(job):
    for _ in range(2):
        script(job, "a", paceline.Pass("all", ROWS, 2))
    assert in_job(job) == [1] * ROWS


def test_a_pass_over_files_goes_on_through_all_runs(job, tmp_path):
    for day in range(2):
        write_log(tmp_path / f"{day}.txt", f"{day}\n" * 3)
        with launch(job, run=f"day {day}") as (model, optimizer):
            for count, _ in enumerate(optimizer.steps(paceline.FilePass("logs", tmp_path, 1))):
                model([0]).backward()
                optimizer.step()
                if (day, count) == (0, 1):
                    break
    assert in_job(job, "steps") == [6]


@pytest.mark.parametrize("other", ["b", ""])
def test_a_run_is_refused_while_any_worker_of_another_is_live(job, other):
    first, second = (wrap(paceline.connect(job), run="a")[1].worker for _ in range(2))
    for worker in first, second:
        with pytest.raises(ValueError, match="a live worker has run 'a'"):
            script(job, other, takes_over=True)
        worker.close()
    script(job, other, items("all"))


def test_the_workers_of_one_script_may_go_from_run_to_run(job):
    def days(model, optimizer, rank):
        for day in range(3):
            model, optimizer = wrap(optimizer.worker, model, rank=rank, run=f"day {day}")
            for _ in optimizer.epochs("train", 1):
                train(model, optimizer, items("all", if_begun="again"))

    on_ranks(job, days)
    assert in_job(job) == [3] * ROWS


def test_a_worker_cannot_go_on_to_a_run_while_the_others_stay(job, monkeypatch):
    monkeypatch.setattr(runs, "_SECONDS_TO_MOVE_ON", 0)
    refusal = pytest.raises(ValueError, match="a live worker has run 'a'")
    with launch(job, run="a") as (model, optimizer), launch(job, run="a"), refusal:
        wrap(optimizer.worker, model, run="b")


@pytest.mark.parametrize("later", ["trains", "edits", "only starts"])
@pytest.mark.parametrize("first", ["a", ""])
def test_a_run_is_refused_for_good_once_a_later_one_has_trained(job, first, later):
    script(job, first, items("first"), crash_at=2)
    with launch(job, run="b", takes_over=True) as (model, optimizer):
        if later == "trains":
            train(model, optimizer, items("second"))
        if later == "edits":
            with optimizer.editing("mark"):
                model.mark.data.add_(1)
    script(job, "c", takes_over=True)
    refusal = pytest.raises(ValueError, match="run 'b' has trained since")
    with nullcontext() if later == "only starts" else refusal:
        script(job, first, items("first"), takes_over=True)
    assert in_job(job)[-1] == (later != "edits")


def test_a_worker_that_was_taken_for_dead_does_not_train_into_a_later_run(job):
    paceline.set_mode("async", job)
    with launch(job, run="a") as made:
        made[1]._rig.course._run.leave()  # As if the later run had found it silent.
        script(job, "b", items("second"))
        with pytest.raises(ValueError, match="run 'b' has trained since"):
            train(*made, items("first"))
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("loop", ["pass", "own batches", "no resume"])
def test_a_loop_that_follows_a_rollback_past_its_runs_beginning_is_still_that_runs(
    job, tmp_path, loop
):
    def day(run, rolls_back=False):
        with launch(job, run=run, resume=loop != "no resume") as (model, optimizer):
            batches = share_of(0, 1) if loop == "own batches" else items("all", if_begun="again")
            for at, batch in enumerate(optimizer.steps(batches)):
                model(batch).backward()
                optimizer.step()
                if rolls_back and at in (1, 4):
                    optimizer.ticket.wait()
                    if at == 4:
                        raise Crash
                    roll_back(job, tmp_path / "saved", optimizer.worker)

    day("a")
    paceline.checkpoint(tmp_path / "saved", job)
    day("b", rolls_back=True)
    with pytest.raises(ValueError, match="run 'b' has trained since"):
        day("a")
    with nullcontext() if loop == "pass" else pytest.raises(ValueError, match="earlier launch"):
        day("b")
    assert loop != "pass" or in_job(job) == [2] * ROWS


def test_a_rollback_brings_an_earlier_run_back(job, tmp_path):
    script(job, "a", items("first"), crash_at=2)
    paceline.checkpoint(tmp_path / "saved", job)
    script(job, "b", items("second"), takes_over=True)
    roll_back(job, tmp_path / "saved")
    script(job, "a", items("first"))
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("where", ["in a pass", "in an epoch", "in a verdict", "in more epochs"])
def test_a_new_run_is_refused_while_the_last_is_unfinished(job, where):
    def first(crashes, count=2):
        with launch(job, run="a") as made:
            train(*made, items("first"), 2 if crashes and where == "in a pass" else None)
            for epoch in made[1].epochs("train", count):
                train(*made, items(f"{epoch}"), 2 if crashes and where == "in an epoch" else None)
                if crashes:
                    raise Crash

    if where == "in more epochs":
        first(crashes=False, count=1)
    first(crashes=True)
    for run in "b", "b", "":
        with pytest.raises(ValueError, match=r"run 'a' has not finished.*takes_over=True"):
            script(job, run)
    script(job, "takes over and does nothing", takes_over=True)
    with pytest.raises(ValueError, match="run 'a' has not finished"):
        script(job, "b")
    first(crashes=False)
    script(job, "b")
    assert in_job(job) == [3] * ROWS


def test_a_restart_that_dies_in_what_is_finished_leaves_its_run_finished(job):
    def crash(*_):
        raise Crash

    script(job, "a", items("all"))
    with launch(job, run="a") as (_, optimizer):
        optimizer._rig.course.end_loop = crash
        list(optimizer.steps(items("all")))
    script(job, "b", items("next"))
    assert in_job(job) == [2] * ROWS


@pytest.mark.parametrize(("first", "second"), [(False, False), (False, True), (True, False)])
def test_without_resume_a_run_trains_in_one_launch(job, first, second):
    script(job, "a", items("all"), crash_at=0, resume=first)  # It has trained nothing.
    script(job, "a", items("all"), resume=first)
    with pytest.raises(ValueError, match="with resume=False a run has only one"):
        script(job, "a", resume=second)
    script(job, "b", items("next"), resume=second)
    assert in_job(job) == [2] * ROWS


def test_without_resume_a_rank_may_come_late_but_not_twice(job):
    for rank in 0, 1:
        script(job, "", items(f"of {rank}"), rank=rank, resume=False)
    with pytest.raises(ValueError, match="only one"):
        script(job, "", rank=1, resume=False)


def test_the_workers_of_a_run_agree_on_resume(job):
    with launch(job), pytest.raises(ValueError, match="has resume=True"):
        script(job, "", resume=False)


def test_without_resume_anything_may_follow_a_left_pass(job):
    with launch(job, resume=False) as made:
        with suppress(Crash):
            train(*made, items("first"), crash_at=2)
        train(*made, items("second"))
    script(job, "next", items("third"))
    assert sum(in_job(job)) == 4 + 2 * ROWS


def test_a_second_nameless_worker_is_refused_batches_with_no_name(job):
    with launch(job) as first, launch(job) as second:
        train(*first, [])
        with pytest.raises(ValueError, match="Several workers need rank= or names"):
            train(*second, [])


@pytest.mark.parametrize(
    ("options", "message"),
    [({"run": 7}, "run= takes a name"), ({"resume": "no"}, "resume must be True or False")],
)
def test_a_bad_argument_is_refused(worker, options, message):
    with pytest.raises(ValueError, match=message):
        wrap(worker, **options)
    with pytest.raises(ValueError, match="'continue' or 'again'"):
        items("all", if_begun="skip")


@pytest.mark.parametrize("unseen", ["turn", "run 'a'"])
def test_a_worker_may_see_only_part_of_the_write_by_which_its_run_began(job, monkeypatch, unseen):
    """Records lie on several shards, and a read takes each as it is."""

    def amid_the_write(records, names):
        monkeypatch.undo()
        others.append(wrap(paceline.connect(job), run="a"))
        monkeypatch.setattr(Records, "get_each", torn)
        return torn(records, names)

    def torn(records, names):
        found = get_each(records, names)
        if len(names) > 2:  # The lists of workers, so the write is over by now.
            views.append(None)
        return {name: it for name, it in found.items() if name != unseen or views}

    def taking_turn(run):
        monkeypatch.setattr(Records, "get_each", amid_the_write)
        return take(run)

    script(job, "earlier")
    get_each, take, others, views = Records.get_each, runs.Run._taking_turn, [], []
    monkeypatch.setattr(runs.Run, "_taking_turn", taking_turn)
    script(job, "a")
    assert others
