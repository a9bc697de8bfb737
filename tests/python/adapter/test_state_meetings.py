"""Whom the ends of loops and epochs wait for, and whom an edit does."""

import contextlib
import subprocess
import sys
import threading
from functools import partial

import pytest
from state_support import (
    ROWS,
    halve,
    in_job,
    in_threads,
    items,
    launch,
    on_ranks,
    rows_of,
    share_of,
    train,
    until,
    until_awaited,
    wrap,
)

import paceline


def score(optimizer):
    for _ in optimizer.steps([[0]]):
        optimizer.skip()


@pytest.mark.parametrize(("ranks", "missed"), [((0, 1), "rank 1"), ((None, None), "2 workers")])
def test_own_batches_wait_for_as_many_as_workers_says(job, ranks, missed):
    def script(share):
        if share:
            until_awaited(job, missed)
        with launch(job, rank=ranks[share], workers=2) as (model, optimizer):
            for _ in optimizer.epochs("run", 2):
                train(model, optimizer, share_of(share))

    in_threads(partial(script, 0), partial(script, 1))
    assert in_job(job) == [2] * ROWS


def test_a_second_launch_waits_for_its_own_ranks(job):
    def script(rank, count):
        if rank:
            until_awaited(job, "rank 1")
            assert in_job(job) == [count - 1] * ROWS
        with launch(job, rank=rank, workers=2) as (model, optimizer):
            for _ in optimizer.epochs("run", count):
                train(model, optimizer, share_of(rank))

    for count in 1, 2:
        in_threads(partial(script, 0, count), partial(script, 1, count))
    assert in_job(job) == [2] * ROWS


def test_a_rank_that_nobody_was_told_of_is_refused_once_it_has_missed_an_epoch(job):
    def script(rank):
        with launch(job, rank=rank) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                train(model, optimizer, share_of(rank))

    script(0)
    with pytest.raises(paceline.InvalidArgument, match=r"without the batches of rank 1.*workers="):
        script(1)


@pytest.mark.parametrize("source", ["own", "pass"])
def test_a_rank_that_leaves_its_loop_validates_the_others_last_steps(job, source):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            entered.wait(120)
            if rank:
                until_awaited(job, "w1")
            for batch in optimizer.steps(share_of(rank) if source == "own" else items("all")):
                model(batch).backward()
                optimizer.step()
                break
            seen = sum(rows_of(model))
        return seen

    entered = threading.Barrier(2)
    assert on_ranks(job, script) == [4, 4]


def test_a_rank_that_leaves_its_loop_may_wait_at_the_scripts_own_barrier(job):
    def script(model, optimizer, rank):
        optimizer.worker.barrier("own", 0)
        for _ in optimizer.epochs("run", 1):
            for batch in optimizer.steps(share_of(rank)):
                model(batch).backward()
                optimizer.step()
                if rank == 0:
                    break
            optimizer.worker.barrier("own", 1)

    on_ranks(job, script, workers=2)
    assert sum(in_job(job)) == 8


def test_nobody_validates_without_a_step_that_was_dropped_before_a_break(job):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            if rank == 0:
                train(model, optimizer, share_of(0))
                assert is_told.is_set()
                continue
            for batch in optimizer.steps(share_of(1)):
                model(batch).backward()
                subprocess.run(
                    [sys.executable, "-m", "paceline", "evict", "w1", "--job", job], check=True
                )
                optimizer.step()
                break
            with pytest.raises(paceline.StepDropped):
                rows_of(model)
            until_awaited(job, "w1")
            is_told.set()

    is_told = threading.Event()
    with contextlib.suppress(paceline.StepDropped):
        on_ranks(job, script, workers=2)
    assert is_told.is_set()


@pytest.mark.parametrize("then", ["validates", "edits"])
def test_a_pass_is_not_left_in_silence_without_its_last_step(job, then):
    worker = paceline.connect(job, "w")
    model, optimizer = wrap(worker, workers=2 if then == "validates" else 1)
    if then == "validates":
        next(_epochs := optimizer.epochs("run", 1))
    for batch in optimizer.steps(items("day")):
        model(batch).backward()
        subprocess.run([sys.executable, "-m", "paceline", "evict", "w", "--job", job], check=True)
        optimizer.step()
        break
    with pytest.raises(paceline.StepDropped):
        rows_of(model) if then == "validates" else optimizer.editing("end").__enter__()
    worker.close()


def test_a_rank_that_has_scored_while_others_trained_is_refused_a_later_loop(job):
    def script(model, optimizer, rank):
        next(_epochs := optimizer.epochs("run", 1))
        train(model, optimizer, share_of(rank))
        if rank:
            return train(model, optimizer, share_of(rank))
        score(optimizer)
        with pytest.raises(paceline.InvalidArgument, match="loader itself"):
            train(model, optimizer, share_of(rank))
        return None

    on_ranks(job, script, workers=2)
    assert in_job(job) == [1, 2] * (ROWS // 2)


@pytest.mark.parametrize("scorers", [{0}, {1}, {0, 1}])
@pytest.mark.parametrize("source", ["own", "pass"])
def test_any_rank_may_score_in_a_loop_before_an_edit(job, scorers, source):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        for epoch in optimizer.epochs("run", 2):
            train(model, optimizer, share_of(rank) if source == "own" else items(f"of {epoch}"))
            if rank in scorers:
                score(optimizer)
            with optimizer.editing(f"decay {epoch}"):
                halve(model)
        return rows_of(model)

    assert on_ranks(job, script, workers=2) == [[0.75] * ROWS] * 2


@pytest.mark.parametrize("is_first", [False, True])
def test_a_rank_that_skips_all_of_a_second_loop_waits_or_is_refused(job, is_first):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        next(epochs := optimizer.epochs("run", 1))
        train(model, optimizer, share_of(rank))
        if rank:
            assert not is_first or has_skipped.wait(120)
            train(model, optimizer, share_of(rank))
            return
        until(lambda: is_first or max(in_job(job)) == 2)
        score(optimizer)
        has_skipped.set()
        if is_first:
            with pytest.raises(paceline.InvalidArgument, match="skipped every batch"):
                next(epochs)
        else:
            assert rows_of(model) == [1, 2] * (ROWS // 2)

    has_skipped = threading.Event()
    on_ranks(job, script, workers=2)


@pytest.mark.parametrize("passes_behind", [1, 2, 3])
def test_an_edit_waits_for_a_rank_that_is_passes_behind(job, passes_behind):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        for left in 3, 2, 1:
            if (rank, left) == (0, passes_behind):
                until_awaited(job, "w0")
            train(model, optimizer, items(f"{left} left"))
        before = rows_of(model)
        with optimizer.editing("decay"):
            halve(model)
        return before

    assert on_ranks(job, script) == [[3] * ROWS] * 2


@pytest.mark.parametrize("rank_0_alone", ["nothing", "has changed an entry", "may yet change one"])
def test_a_pass_goes_on_without_rank_0_only_if_the_others_decide_everything_too(job, rank_0_alone):
    def script(model, optimizer, rank):
        state = {"sum": 0} | ({"best": 0} if rank_0_alone == "may yet change one" else {})
        for epoch in optimizer.epochs("run", 2, state):
            if (rank, epoch) == (0, 1):
                optimizer.worker.close()
                if rank_0_alone != "nothing":
                    until_awaited(job, "rank 0")
                    with paceline.connect(job) as operator:
                        operator.stop_job()
                return None
            entered.wait(120) if epoch == 0 else None
            train(model, optimizer, items(f"epoch {epoch}"))
            state["sum"] += 1 + (rank == 0 and rank_0_alone == "has changed an entry")
        return optimizer.worker.stopped

    entered = threading.Barrier(2)
    assert on_ranks(job, script)[1] == (rank_0_alone != "nothing")


def test_an_edit_and_a_barrier_of_the_scripts_that_wait_for_each_other_are_refused(job):
    def script(model, optimizer, rank):
        optimizer.worker.barrier("own", 0)
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, share_of(rank))
            with optimizer.editing("decay") if rank else contextlib.nullcontext():
                pass
            optimizer.worker.barrier("own", 1)

    def refusal(*made):
        try:
            return script(*made)
        except paceline.InvalidArgument as error:
            made[1].worker.stop_job()
            return error

    assert "for each other for ever" in str(on_ranks(job, refusal, workers=2))
