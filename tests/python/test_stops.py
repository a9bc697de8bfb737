"""Which calls of stop_job() are one stop, and which stops can be cleared."""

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


def test_a_name_is_new_from_a_worker_that_it_has_not_reached(job):
    with paceline.connect(job) as trainer:
        for _ in range(2):
            with paceline.connect(job, "monitor") as monitor:
                monitor.stop_job("enough")
            assert are_stopped(trainer) == [True]
            trainer.clear_stop()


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
