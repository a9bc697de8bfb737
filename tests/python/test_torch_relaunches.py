"""A restarted script's edits and loads count once in an epoch, and before that in each launch."""

import contextlib

import pytest
from edits_support import Rank, halve, weights

import paceline


@pytest.fixture
def job():
    with paceline.local_cluster(2, replicas=1, spares=0, mode="async", durability="memory") as job:
        yield job


class CrashError(Exception):
    pass


def train(rank, name, crashes=False):
    """Two steps in all. A crash comes between them."""
    for _ in rank.optimizer.steps(paceline.Pass(name, 2, 1)):
        rank.step()
        if crashes:
            rank.optimizer.ticket.wait()
            raise CrashError


@contextlib.contextmanager
def launch(job, number):
    with contextlib.suppress(CrashError), (rank := Rank(job, number)).worker:
        yield rank


def add(model):
    model.top.add_(100)
    model.rows.weight.add_(100)


@pytest.mark.parametrize("number", [0, None])
@pytest.mark.parametrize("crashes", [False, True])
def test_edits_before_the_first_pass_are_written_at_once_in_each_launch(job, number, crashes):
    expected = 8
    for day, dies in (1, crashes), (2, False), (3, False):
        with launch(job, number) as rank:
            rank.edit(halve)
            rank.edit(add)
            expected = expected / 2 + 100
            assert weights(job) == [expected] * 4
            expected += 2 - dies
            train(rank, f"day {day}", dies)
    assert weights(job) == [expected] * 4


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
@pytest.mark.parametrize("crashes", [False, True])
def test_ranks_that_all_edit_at_the_start_do_so_once_a_day(job, order, crashes):
    for day, dies, numbers in (1, crashes, (0, 1)), (2, False, order):
        first, second = Rank(job, 0), Rank(job, 1)
        with contextlib.suppress(CrashError), first.worker, second.worker:
            both = [(first, second)[it] for it in numbers]
            for rank in both:
                rank.edit(halve)
            for rank in both:
                train(rank, f"day {day}", dies)
    assert weights(job) == [(6 - crashes) / 2 + 2] * 4


def test_a_rank_that_starts_after_the_others_edit_does_not_repeat_it(job):
    with launch(job, 0) as first:
        first.edit(halve)
        first.train()
        with first.optimizer.paused(), launch(job, 1) as second:
            second.edit(halve)
            second.train()
    assert weights(job) == [6] * 4


@pytest.mark.parametrize("number", [1, None])
def test_a_lone_worker_does_not_take_an_earlier_launchs_edit_for_its_own(job, number):
    for day, each in enumerate([0, number]):
        with launch(job, each) as rank:
            rank.edit(halve)
            train(rank, f"day {day}")
    assert weights(job) == [5] * 4


def test_a_restart_that_loads_other_weights_in_its_epoch_writes_them(job):
    for value, crashes in (2.0, True), (20.0, False):
        with launch(job, 0) as rank:
            for _ in rank.optimizer.epochs("run", 1):
                rank.edit(lambda _, rank=rank, value=value: rank.load(value))
                train(rank, "epoch", crashes)
    assert weights(job) == [21] * 4


def test_a_restarts_warm_start_from_other_weights_is_refused_in_its_epoch(job):
    with launch(job, 0) as rank:
        for _ in rank.optimizer.epochs("run", 1):
            rank.load(2.0)
            train(rank, "epoch", crashes=True)
    with launch(job, 0) as rank:
        for _ in rank.optimizer.epochs("run", 1):
            with pytest.raises(ValueError, match="the job has trained"):
                rank.load(20.0)
    assert weights(job) == [3] * 4


def test_a_script_with_no_loop_edits_each_time(job):
    with launch(job, 0) as rank:
        rank.edit(halve)
        train(rank, "day", crashes=True)
    for _ in range(2):
        with launch(job, 0) as rank:
            rank.edit(halve)
    assert weights(job) == [1.25] * 4


@pytest.mark.parametrize("dies_in", [0, 1])
def test_a_restart_skips_the_load_at_the_top_of_its_epoch(job, dies_in):
    for crashes in True, False:
        with launch(job, 0) as rank:
            for epoch in rank.optimizer.epochs("run", 2):
                if epoch == dies_in:
                    rank.load(2.0)
                train(rank, f"epoch {epoch}", crashes and epoch == dies_in)
    assert weights(job) == [6 - 2 * dies_in] * 4


def test_a_restart_with_no_batch_left_may_load_the_best(job):
    for crashes in True, False:
        with launch(job, 0) as rank:
            for _ in rank.optimizer.epochs("run", 1):
                train(rank, "epoch")
                if crashes:
                    raise CrashError
            rank.load(2.0)
    assert weights(job) == [2] * 4


def test_edits_in_every_step_do_not_make_the_job_forget_the_epochs(job):
    for crashes in True, False:
        with launch(job, 0) as rank:
            for _ in rank.optimizer.epochs("run", 1):
                rank.edit(halve)
                for _ in rank.optimizer.steps(paceline.Pass("epoch", 40, 1)):
                    rank.edit(lambda model: model.frozen.add_(1))
                    rank.step()
                if crashes:
                    raise CrashError
    assert weights(job) == [44] * 4


def test_an_epochs_edit_that_changed_nothing_is_not_made_after_a_restart(job):
    def reset(model):
        model.top.fill_(8)
        model.rows.weight.fill_(8)

    for crashes in True, False:
        with launch(job, 0) as rank:
            for _ in rank.optimizer.epochs("run", 1):
                rank.edit(reset)
                train(rank, "epoch", crashes)
    assert weights(job) == [10] * 4
