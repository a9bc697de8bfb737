"""Loops over each rank's own batches: who may restart, who waits, and whose steps set the rate."""

import threading
from functools import partial
from itertools import islice

import pytest
import torch
from loop_support import command
from programs import cluster
from state_support import (
    ROWS,
    Crash,
    Stateful,
    in_job,
    in_threads,
    launch,
    on_ranks,
    roll_back,
    rows_of,
    share_of,
    train,
    until_awaited,
    wrap,
)
from torch.optim.lr_scheduler import ExponentialLR
from torch.utils.data import DataLoader

import paceline

ALL = torch.arange(ROWS).split(1)
WAYS = {"unnamed": {}, "resumes itself": {"resumes_itself": True}, "stateful": {"name": "clicks"}}
any_way = pytest.mark.parametrize("way", WAYS)


@pytest.mark.parametrize(
    "batches", [ALL, range(3), iter(ALL), islice(ALL, 2), DataLoader(range(ROWS), shuffle=True)]
)
def test_in_epochs_other_iterables_are_refused_before_their_first_batch(worker, batches):
    model, optimizer = wrap(worker)
    with pytest.raises(paceline.InvalidArgument, match=r"shared=True.*state_dict"):  # noqa: PT012
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, batches)
    assert not any(in_job(worker.job))


@pytest.mark.parametrize("who", [{}, {"name": "w"}, {"rank": 0}], ids=str)
def test_a_second_launch_over_unnamed_batches_needs_another_run(job, who):
    with launch(job, **who) as made:
        train(*made, ALL, crash_at=3)
    refusal = pytest.raises(paceline.InvalidArgument, match=r"a Pass.*resumes_itself=True.*run=")
    with launch(job, **who) as made, refusal:
        train(*made, ALL)
    with launch(job, **who, run="again") as made:
        train(*made, ALL)
    assert in_job(job) == [2] * 3 + [1] * 9


@pytest.mark.parametrize("in_epochs", [False, True])
def test_a_source_that_resumes_itself_goes_on_with_its_schedule(job, in_epochs):
    places = []
    for batches in ALL[:5], ALL[5:]:
        with launch(job) as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.9)
            for _ in optimizer.epochs("run", 1) if in_epochs else [0]:
                for batch in optimizer.steps(batches, resumes_itself=True, scheduler=scheduler):
                    places.append(scheduler.last_epoch)
                    model(batch).backward()
                    optimizer.step()
                break
    assert places == list(range(ROWS))


@any_way
def test_ranks_with_their_own_batches_must_say_how_many_they_are(job, way):
    with launch(job, rank=0, workers=2) as (_, optimizer):
        assert optimizer.worker.workers == 2
    refused = pytest.raises(paceline.InvalidArgument, match="workers=N")
    with launch(job, name="w1", rank=1) as made, refused:
        train(*made, Stateful(ALL), **WAYS[way])


def test_rank_0_does_not_wait_for_a_rank_that_is_refused(job):
    command(job, "set", "min_workers=2")
    with launch(job, rank=0) as made, pytest.raises(paceline.InvalidArgument, match="workers=N"):
        train(*made, ALL)


@pytest.mark.parametrize("way", ["unnamed", "resumes itself"])
def test_without_ranks_the_first_read_after_a_loop_has_the_others_later_steps(job, way):
    paceline.set_mode("async", job)
    with launch(job, name="first") as first, launch(job, name="second") as second:
        train(*first, share_of(0), **WAYS[way])
        train(*second, share_of(1), **WAYS[way])
        assert rows_of(first[0]) == [1] * ROWS
        assert first[0].steps.item() == 6


def test_a_cursor_is_refused_with_what_takes_its_place(worker):
    model, optimizer = wrap(worker)
    for batch in optimizer.steps(ALL[:1]):
        model(batch).backward()
        for end in optimizer.step, optimizer.skip:
            with pytest.raises(paceline.InvalidArgument, match=r"steps\(source, name="):
                end(cursor=b"1")
        optimizer.step()


@any_way
@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_a_short_rank_ends_with_all_steps_and_the_same_rate(job, mode, way):
    def rest():
        yield from ALL[1:3]
        until_awaited(job, "")
        yield from ALL[3:]

    class Slow(Stateful):
        def __iter__(self):
            return rest()

    def script(model, optimizer, rank):
        scheduler = ExponentialLR(optimizer, 1)
        train(
            model,
            optimizer,
            Slow([]) if rank else Stateful(ALL[:1]),
            scheduler=scheduler,
            **WAYS[way],
        )
        return rows_of(model), scheduler.last_epoch

    paceline.set_mode(mode, job)
    assert on_ranks(job, script, workers=2) == [([1] * ROWS, ROWS // 2)] * 2


@pytest.mark.parametrize("way", ["unnamed", "stateful"])
def test_in_lockstep_no_rank_begins_before_a_late_one(job, way):
    def run(rank):
        if rank:
            until_awaited(job, "")
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as (model, optimizer):
            clocks = []
            for batch in optimizer.steps(Stateful(share_of(rank)), **WAYS[way]):
                clocks.append(optimizer.clock)
                optimizer.backward(model(batch), len(batch))
                optimizer.step()
            return clocks

    first, late = in_threads(partial(run, 0), partial(run, 1))
    assert first == late


@pytest.mark.parametrize("mode", ["lockstep", "async"])
@pytest.mark.parametrize("crashes", [False, True], ids=["late", "restarted"])
def test_no_verdict_comes_before_a_rank_whose_source_resumes_itself(job, mode, crashes):
    def attempt(rank, batches, **options):
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                train(model, optimizer, batches, resumes_itself=True, **options)
                judged[rank] = rows_of(model)

    def run(rank):
        batches = list(share_of(rank))
        if rank and crashes:
            attempt(rank, batches, crash_at=1)
            batches = batches[1:]
        if rank:
            until_awaited(job, "")
        attempt(rank, batches)

    judged = {}
    paceline.set_mode(mode, job)
    in_threads(partial(run, 0), partial(run, 1))
    assert judged == {0: [1] * ROWS, 1: [1] * ROWS}


def test_a_rank_that_cannot_come_back_is_not_awaited(job):
    def run(rank):
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as made:
            for _ in range(2):
                train(*made, share_of(rank), crash_at=1 if rank else None)

    in_threads(partial(run, 0), partial(run, 1))
    assert sum(in_job(job)) == ROWS + 2


def test_a_rank_that_starts_again_after_the_others_have_ended_waits_for_nobody(job):
    def run(rank, batches, **options):
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as made:
            train(*made, batches, timeout=30, **options)

    in_threads(partial(run, 0, []), partial(run, 1, share_of(1), crash_at=0))
    run(1, share_of(1))
    assert in_job(job) == [0, 1] * (ROWS // 2)


def test_a_rollback_past_the_start_of_a_loop_starts_all_its_ranks_again(job, tmp_path):
    def run(rank):
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as (_, optimizer):
            if both.wait(60):
                paceline.checkpoint(tmp_path / "start", job)
            both.wait(60)
            batches = iter(optimizer.steps([] if rank else share_of(0), timeout=30))
            if rank:
                with pytest.raises(paceline.RolledBack):
                    next(batches)
                has_raised.set()
                return
            next(batches)
            until_awaited(job, "")
            roll_back(job, tmp_path / "start", optimizer.worker)
            assert has_raised.wait(60), "rank 1 still waits at the loop's end"
            raise Crash

    both, has_raised = threading.Barrier(2), threading.Event()
    paceline.set_mode("async", job)
    in_threads(partial(run, 0), partial(run, 1))


def test_a_rank_that_the_others_have_ended_without_is_told(etcd):
    def script(model, optimizer, rank):
        if rank == 0:
            train(model, optimizer, share_of(0))
            has_ended.set()
            return
        with pytest.raises(paceline.InvalidArgument, match="for dead"):  # noqa: PT012
            for batch in optimizer.steps(share_of(1)):
                if not has_ended.is_set():
                    command(job, "evict", "w1")
                    assert has_ended.wait(60)
                optimizer.backward(model(batch), len(batch))
                optimizer.step()

    has_ended = threading.Event()
    with cluster.job(etcd, mode="async", idle_timeout=2) as path:
        on_ranks(job := str(path), script, workers=2)
        assert in_job(job) == [1] * ROWS


def test_a_rank_that_breaks_holds_nobody_and_then_reads_all_steps(job):
    def script(model, optimizer, rank):
        for count, batch in enumerate(optimizer.steps(share_of(rank)), 1):
            optimizer.backward(model(batch), len(batch))
            optimizer.step()
            if (rank, count) == (0, 1):
                break
        both.wait(60)
        return sum(rows_of(model))

    both = threading.Barrier(2)
    paceline.set_mode("async", job)
    assert on_ranks(job, script, workers=2) == [8, 8]


@any_way
@pytest.mark.parametrize("mode", ["lockstep", "3", "async"])
def test_a_lone_workers_rate_follows_each_of_its_steps_in_any_mode(job, worker, mode, way):
    paceline.set_mode(int(mode) if mode.isdecimal() else mode, job)
    model, optimizer = wrap(worker)
    scheduler = ExponentialLR(optimizer, 0.9)
    for turn, batch in enumerate(optimizer.steps(Stateful(ALL), scheduler=scheduler, **WAYS[way])):
        assert scheduler.last_epoch == batch.item()
        model(batch).backward()
        if turn == 4:
            command(job, "evict", "w")
        optimizer.skip(everyone=True) if turn == 7 else optimizer.step()
    assert scheduler.last_epoch == ROWS


@any_way
def test_a_rank_that_has_missed_rounds_has_the_rate_of_its_round(job, way):
    """Rank 1 is evicted in its second step, and waits until rank 0 has taken four more."""

    def script(model, optimizer, rank):
        scheduler, places = ExponentialLR(optimizer, 0.9), {}
        batches = optimizer.steps(Stateful(ALL), scheduler=scheduler, **WAYS[way])
        for turn, batch in enumerate(batches):
            places[optimizer.clock] = scheduler.last_epoch
            optimizer.backward(model(batch), 1)
            if (rank, turn) == (1, 1):
                del places[optimizer.clock]
                command(job, "evict", "w1")
                assert has_gone_on.wait(60)
            if (rank, turn) == (0, 5):
                has_gone_on.set()
                assert is_back.wait(60)
            if (rank, turn) == (1, 2):
                is_back.set()
            optimizer.step()
        return places

    has_gone_on, is_back = threading.Event(), threading.Event()
    first, second = on_ranks(job, script, workers=2)
    shared = sorted(first.keys() & second.keys())
    assert len(shared) > 3
    assert [first[it] for it in shared] == [second[it] for it in shared]


@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_a_rank_that_stops_after_len_batches_reads_the_others_steps(job, mode):
    def script(model, optimizer, rank):
        batches = iter(loop := optimizer.steps(ALL[2:] if rank else ALL[:2]))
        for _ in range(len(loop)):
            optimizer.backward(model(batch := next(batches)), 1)
            if batch == ROWS - 1:
                until_awaited(job, "w1")
            optimizer.step()
        return rows_of(model)

    paceline.set_mode(mode, job)
    assert on_ranks(job, script, workers=2) == [[1] * ROWS] * 2


def test_one_rank_may_read_after_its_last_batch_while_the_other_waits_for_it_in_the_loop(job):
    def script(model, optimizer, rank):
        loop = optimizer.steps(share_of(rank), timeout=60)
        last = len(loop) if rank == 0 else 3
        for count, batch in enumerate(loop, 1):
            optimizer.backward(model(batch), len(batch))
            optimizer.step()
            if (rank, count) == (0, last):
                assert rows_of(model) == [1] * ROWS
            both.wait(60)

    both = threading.Barrier(2)
    paceline.set_mode("async", job)
    on_ranks(job, script, workers=2)
