"""A restarted script's edits and loads count once in an epoch. Before that they count in each
launch that follows one that has ended."""

import contextlib
import subprocess
import sys
from pathlib import Path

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


def refused():
    return pytest.raises(ValueError, match="If this is its restart")


def add(model):
    model.top.add_(100)
    model.rows.weight.add_(100)


@pytest.mark.parametrize("number", [0, None])
@pytest.mark.parametrize("crashes", [False, True])
def test_edits_before_the_first_pass_are_written_at_once_in_each_launch(job, number, crashes):
    expected = 8
    for day, dies in (1, crashes), (2, False), (3, False):
        with launch(job, number) as rank:
            rank.edit(halve, repeatable=crashes and day == 2)
            rank.edit(add, repeatable=crashes and day == 2)
            expected = expected / 2 + 100
            assert weights(job) == [expected] * 4
            expected += 2 - dies
            train(rank, f"day {day}", dies)
    assert weights(job) == [expected] * 4


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
@pytest.mark.parametrize("crashes", [False, True])
def test_ranks_that_all_edit_at_the_start_do_so_once_a_day_or_are_refused(job, order, crashes):
    for day, dies, numbers in (1, crashes, (0, 1)), (2, False, order):
        first, second = Rank(job, 0), Rank(job, 1)
        with contextlib.suppress(CrashError), first.worker, second.worker:
            both = [(first, second)[it] for it in numbers]
            for rank in both:
                with refused() if crashes and day == 2 else contextlib.nullcontext():
                    rank.edit(halve)
            for rank in both:
                train(rank, f"day {day}", dies)
    assert weights(job) == [(5 if crashes else 3) + 2] * 4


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
        train(rank, "day")
    for _ in range(2):
        with launch(job, 0) as rank:
            rank.edit(halve)
    assert weights(job) == [1.5] * 4


@pytest.mark.parametrize("number", [0, None])
@pytest.mark.parametrize("loads", [False, True])
def test_a_restart_is_refused_its_first_edit_until_a_launch_has_ended(job, number, loads):
    def change(model):
        rank.load(4.0) if loads else halve(model)

    with launch(job, number) as rank:
        rank.edit(change)
        train(rank, "day 1", crashes=True)
    for _ in range(2):
        with launch(job, number) as rank:
            with refused():
                rank.edit(change)
            assert rank.model.top.tolist() == weights(job) == [5] * 4
    with launch(job, number) as rank:
        train(rank, "day 1")
    with launch(job, number) as rank:
        rank.edit(change)
    assert weights(job) == [4 if loads else 3] * 4


def test_a_rank_that_restarts_after_the_others_have_ended_is_refused(job):
    with launch(job, 0) as first, launch(job, 1) as second:
        first.edit(halve)
        second.edit(halve)
        first.train()
        raise CrashError
    with launch(job, 1) as second, refused():
        second.edit(halve)
    assert weights(job) == [5] * 4


def test_a_ranks_crash_is_forgotten_once_a_later_launch_has_edited(job):
    with launch(job, 0) as first, launch(job, 1) as second:
        first.edit(halve)
        second.edit(halve)
        first.train()
        raise CrashError
    for number in 0, 1:
        with launch(job, number) as rank:
            rank.edit(halve)
    assert weights(job) == [1.25] * 4


def test_an_edit_in_an_epoch_of_its_own_counts_once_for_each_name(job):
    for day, crashes in (1, True), (1, False), (2, True), (3, False):
        with launch(job, 0) as rank:
            for _ in rank.optimizer.epochs(f"decay {day}", 1):
                rank.edit(halve)
            train(rank, f"day {day}", crashes)
    assert weights(job) == [4] * 4


def test_a_warm_start_in_editing_is_made_again_after_a_crash_before_the_first_step(job):
    for _ in range(2):
        with launch(job, 0) as rank:
            rank.edit(lambda _, rank=rank: rank.load(2.0))
            rank.edit(halve)
            raise CrashError
    assert weights(job) == [1] * 4


def test_a_scripts_second_stage_is_no_restart(job):
    stages = []
    for _ in range(2):
        stages.append(rank := Rank(job, 0))
        rank.edit(halve)
        rank.train()
    for rank in stages:
        rank.worker.close()
    assert weights(job) == [3.5] * 4


SCRIPT = """
import multiprocessing, sys
from edits_support import Rank, halve
job, ending = sys.argv[1:]
def day(fails):
    rank = Rank(job, 0)
    rank.edit(halve)
    rank.train()
    assert not fails
if ending == "forked":
    for fails in False, False, True:
        process = multiprocessing.get_context("fork").Process(target=day, args=[fails])
        process.start()
        process.join()
else:
    day(ending == "fails")
"""


@pytest.mark.parametrize(("ending", "weight"), [("ends", 2.5), ("fails", 5), ("forked", 2.75)])
def test_a_process_that_ends_with_no_exception_needs_no_close(job, ending, weight):
    subprocess.run([sys.executable, "-c", SCRIPT, job, ending], cwd=Path(__file__).parent)
    with launch(job, 0) as rank, contextlib.nullcontext() if ending == "ends" else refused():
        rank.edit(halve)
    assert weights(job) == [weight] * 4


@pytest.mark.parametrize(
    ("change", "weight"),
    [
        (lambda it: it.clamp_(max=3), 3),
        (lambda it: it.div_(it.norm()), 0.5),
        (lambda it: it.mul_(0.5), 5.5),
    ],
)
def test_a_restart_that_trains_its_epoch_again_projects_again_and_decays_once(job, change, weight):
    for crashes in True, False:
        with launch(job, 0) as rank:
            for _ in rank.optimizer.epochs("run", 1):
                rank.train()
                rank.edit(lambda model: (change(model.top), change(model.rows.weight)))
                if crashes:
                    raise CrashError
    assert weights(job) == [weight] * 4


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
