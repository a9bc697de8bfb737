"""Whom the ends of loops and epochs wait for."""

import contextlib
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path

import pytest
from programs import cluster
from state_support import (
    ROWS,
    Stateful,
    halve,
    in_job,
    in_threads,
    items,
    launch,
    on_ranks,
    rows_of,
    share_of,
    train,
    until_awaited,
    wrap,
)

import paceline


def test_own_batches_wait_for_as_many_as_workers_says(job):
    def script(rank):
        if rank:
            until_awaited(job, "rank 1")
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as (model, optimizer):
            for epoch in optimizer.epochs("run", 2):
                train(model, optimizer, Stateful(share_of(rank)))
                assert rows_of(model) == [epoch + 1] * ROWS

    paceline.set_mode("async", job)
    in_threads(partial(script, 0), partial(script, 1))
    assert in_job(job) == [2] * ROWS


def test_a_second_launch_waits_for_its_own_ranks(job):
    def script(rank, count):
        if rank:
            until_awaited(job, "rank 1")
            assert in_job(job) == [count - 1] * ROWS
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as (model, optimizer):
            for _ in optimizer.epochs("run", count):
                train(model, optimizer, Stateful(share_of(rank)))

    for count in 1, 2:
        in_threads(partial(script, 0, count), partial(script, 1, count))
    assert in_job(job) == [2] * ROWS


def test_a_rank_that_nobody_was_told_of_is_refused_once_it_has_missed_an_epoch(job):
    def script(rank):
        with launch(job, name=f"w{rank}", rank=rank) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                train(model, optimizer, Stateful(share_of(rank)))

    script(0)
    with pytest.raises(paceline.InvalidArgument, match="workers="):
        script(1)


def test_a_rank_that_leaves_its_loop_validates_the_others_last_steps(job):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        if rank:
            until_awaited(job, "2 workers")
        for batch in optimizer.steps(share_of(rank)):
            optimizer.backward(model(batch), len(batch))
            optimizer.step()
            break
        return sum(rows_of(model))

    assert on_ranks(job, script, workers=2) == [4, 4]


def test_a_rank_that_leaves_its_loop_may_wait_at_the_scripts_own_barrier(job):
    def script(model, optimizer, rank):
        optimizer.worker.barrier("own", 0)
        for _ in optimizer.epochs("run", 1):
            for batch in optimizer.steps(share_of(rank)):
                optimizer.backward(model(batch), len(batch))
                optimizer.step()
                if rank == 0:
                    break
            optimizer.worker.barrier("own", 1)

    on_ranks(job, script, workers=2, resume=False)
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
                optimizer.backward(model(batch), len(batch))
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
        on_ranks(job, script, workers=2, resume=False)
    assert is_told.is_set()


@pytest.mark.parametrize("then", ["validates", "edits"])
def test_a_pass_is_not_left_in_silence_without_its_last_step(job, then):
    worker = paceline.connect(job, "w")
    model, optimizer = wrap(worker, resume=False)
    for batch in optimizer.steps(items("day")):
        model(batch).backward()
        subprocess.run([sys.executable, "-m", "paceline", "evict", "w", "--job", job], check=True)
        optimizer.step()
        break
    with pytest.raises(paceline.StepDropped):
        rows_of(model) if then == "validates" else optimizer.editing("end").__enter__()
    worker.close()


@pytest.mark.parametrize("scorers", [{0}, {1}, {0, 1}])
@pytest.mark.parametrize("source", ["own", "pass"])
def test_any_rank_may_score_before_an_edit(job, scorers, source):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        for epoch in optimizer.epochs("run", 2):
            own = Stateful(share_of(rank))
            train(model, optimizer, own if source == "own" else items(f"of {epoch}"))
            if rank in scorers:
                assert rows_of(model) == [(1, 1.5)[epoch]] * ROWS
            with optimizer.editing(f"decay {epoch}"):
                halve(model)
        return rows_of(model)

    assert on_ranks(job, script, workers=2) == [[0.75] * ROWS] * 2


@pytest.mark.parametrize("passes_behind", [1, 3])
def test_a_verdict_waits_for_a_rank_that_is_passes_behind(job, passes_behind):
    paceline.set_mode("async", job)

    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            entered.wait(120)
            for left in 3, 2, 1:
                if (rank, left) == (1, passes_behind):
                    until_awaited(job, "w1")
                train(model, optimizer, items(f"{left} left"))
            before = rows_of(model)
            with optimizer.editing("decay"):
                halve(model)
        return before

    entered = threading.Barrier(2)
    assert on_ranks(job, script) == [[3] * ROWS] * 2


@pytest.mark.parametrize("decided_by", ["rank 0", "any"])
def test_epochs_go_on_without_rank_0_only_if_any_worker_decides(job, decided_by):
    def script(model, optimizer, rank):
        state = {"sum": 0, "best": 0}
        with contextlib.suppress(paceline.Unavailable):
            for epoch in optimizer.epochs("run", 3, state, decided_by=decided_by, timeout=timeout):
                if (rank, epoch) == (0, 1):
                    return None
                if epoch == 0:
                    entered.wait(120)
                train(model, optimizer, items(f"epoch {epoch}"))
                state["sum"] += 1
        return state["sum"]

    entered, timeout = threading.Barrier(2), 5 if decided_by == "rank 0" else None
    assert on_ranks(job, script)[1] == (3 if decided_by == "any" else 2)


@pytest.mark.parametrize("waits", [0, 1])
def test_a_stop_ends_the_wait_for_a_rank_whose_loop_it_has_cut_short(job, waits):
    def script(model, optimizer, rank):
        def run():
            for _ in optimizer.epochs("run", 1):
                together.wait(120)
                if rank != waits:
                    until_awaited(job, f"w{rank}")
                    optimizer.worker.stop_job()
                train(model, optimizer, items("all"))

        with pytest.raises(paceline.Stopped, match="epoch 0"):
            run()
        together.wait(120)  # As while it saves the model.

    paceline.set_mode("async", job)
    together = threading.Barrier(2)
    on_ranks(job, script)


_KILLED = """
import os, sys
from state_support import launch

with launch(sys.argv[1], rank=0) as (_, optimizer):
    for _ in optimizer.epochs("run", 1, decided_by="any"):
        os.kill(os.getpid(), 9)
"""


def test_a_verdict_does_not_await_a_killed_worker_for_the_idle_timeout(etcd):
    with cluster.job(etcd, silent_timeout=2, idle_timeout=3600) as job:
        killed = subprocess.run([sys.executable, "-c", _KILLED, job], cwd=Path(__file__).parent)
        assert killed.returncode == -9
        with launch(str(job), rank=1) as (_, optimizer):
            assert list(optimizer.epochs("run", 1, decided_by="any", timeout=120)) == [0]
