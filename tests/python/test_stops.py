"""Which calls of stop_job() are one stop, and which stops can be cleared."""

from contextlib import ExitStack
from random import Random

import pytest

import paceline


@pytest.fixture
def job(up):
    return up(mode="async").job


def are_stopped(*workers):
    for worker in workers:
        worker.tables()  # The answer tells it of every stop so far.
    return [worker.stopped for worker in workers]


@pytest.mark.parametrize("has_trained", [False, True])
@pytest.mark.parametrize("name", ["first", "second", None])
def test_a_second_call_is_the_same_stop_only_under_the_same_name(job, has_trained, name):
    with paceline.connect(job) as first, paceline.connect(job) as second:
        if has_trained:
            second.begin().push().wait()
        first.stop_job("first")
        first.clear_stop()
        first.begin().push().wait()
        with paceline.connect(job) as later:
            second.stop_job(name)
            assert are_stopped(first, second, later) == [name != "first", True, True]


def test_a_restarted_ranks_call_stops_only_those_that_its_name_has_not_stopped(job):
    with paceline.connect(job) as trainer:
        for is_first in True, False:
            with paceline.connect(job) as late, paceline.connect(job, "rank") as rank:
                rank.stop_job("warm-up")
                assert are_stopped(trainer, late, rank) == [is_first, True, True]
            trainer.clear_stop()


def test_a_rank_that_is_phases_behind_ends_them_one_by_one(job):
    with paceline.connect(job) as quick, paceline.connect(job) as slow:
        for phase in "warm-up", "main":
            quick.stop_job(phase)
            quick.clear_stop()
        for _ in range(2):
            assert are_stopped(quick, slow) == [False, True]
            slow.clear_stop()
        assert are_stopped(slow) == [False]


@pytest.mark.parametrize("seed", range(3))
def test_each_phase_ends_once_for_every_rank_however_they_lag_and_restart(job, seed):
    """A rank calls a phase's stop whenever it finds that phase over, as a script would."""
    random, phases, over = Random(seed), 6, 0
    ranks = [paceline.connect(job, f"rank{it}") for it in range(3)]
    places = [0] * len(ranks)
    while min(places) < phases:
        me = random.choice([it for it, place in enumerate(places) if place < phases])
        if random.random() < 0.1:
            ranks[me].close()
            ranks[me], places[me] = paceline.connect(job, f"rank{me}"), 0
            continue
        if are_stopped(ranks[me]) == [True]:
            assert places[me] < over, "another phase's stop has ended this one"
        if places[me] < over or random.random() < 0.3:
            over = max(over, places[me] + 1)
            ranks[me].stop_job(f"phase {places[me]}")
            assert ranks[me].stopped
            ranks[me].clear_stop()
            places[me] += 1
    assert are_stopped(*ranks) == [False] * len(ranks)
    for rank in ranks:
        rank.close()


def test_a_name_that_was_cleared_stops_nobody_again_and_says_so(job, capfd):
    with paceline.connect(job) as worker:
        worker.stop_job("phase")
        worker.clear_stop()
        worker.stop_job("phase")
        assert not worker.stopped
    assert "a name of its own" in capfd.readouterr().err


def test_an_unnamed_stop_is_final_for_those_that_it_has_reached(job):
    with paceline.connect(job) as first, paceline.connect(job) as second:
        first.stop_job()
        with paceline.connect(job) as later:
            later.stop_job("phase")
            later.clear_stop()
            assert are_stopped(first, second, later) == [True, True, False]
        for worker in first, second:
            with pytest.raises(paceline.InvalidArgument, match=r"final.*give it a name"):
                worker.clear_stop()
            with pytest.raises(paceline.Stopped):
                worker.begin()


def test_a_bad_name_stops_nobody(job):
    with paceline.connect(job) as worker:
        for name in "", "x" * 256, "a\0b", 30:
            with pytest.raises(paceline.InvalidArgument, match=r"a stop.* name"):
                worker.stop_job(name)
        assert are_stopped(worker) == [False]


def test_a_stop_is_cleared_though_the_worker_has_yet_to_hear_of_it(job):
    """The script hears of it first, as ranks do at a collective."""
    with paceline.connect(job) as first, ExitStack() as stack:
        others = [stack.enter_context(paceline.connect(job)) for _ in range(8)]
        for phase in range(20):
            first.stop_job(f"phase {phase}")
            for worker in *others, first:
                worker.clear_stop()
            assert not any(are_stopped(*others))
