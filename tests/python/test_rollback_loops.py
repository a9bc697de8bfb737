"""What a rollback has undone of a worker's loops: those that run, and those that are over."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import numpy as np
import pytest

import paceline
from paceline._step_history import StepHistory


class Job:
    def __init__(self, cluster, folder, worker):
        self.cluster, self.folder, self.worker = cluster, folder, worker
        worker.sparse("seen", 1)

    def train(self, batches):
        for step, batch in self.worker.steps(batches):
            step.push({"seen": ([batch], [1])})

    def save(self, name="saved"):
        paceline.checkpoint(self.folder / name, self.cluster.job)

    def roll_back(self, name="saved"):
        self.cluster.run("restore", self.folder / name, "--replace")
        self.worker.tables()

    def counts(self, batches):
        return self.cluster.observe("seen", np.arange(batches)).ravel().tolist()


@pytest.fixture
def rig(up, tmp_path, request):
    cluster = up(shards=1, replicas=1, patient=True, mode=getattr(request, "param", "auto"))
    with cluster.connect("w") as worker:
        yield Job(cluster, tmp_path, worker)


@pytest.mark.parametrize("seed", range(20))
def test_the_history_knows_the_steps_of_any_checkpoint(seed):
    chance, history = random.Random(seed), StepHistory(0, 0)
    kept, checkpoints, ends = [], [[]], []
    for turn in range(1, 100):
        if chance.random() < 0.7:
            history.note_begun(turn)
            ends.append(turn)
            kept = [*kept, turn]
            checkpoints.append(kept)
            continue
        kept = chance.choice(checkpoints)
        history.note_position(turn, max(kept, default=0))
        assert [end for end in ends if not history.is_any_undone([end], since=0)] == kept
        assert not history.is_any_undone(ends, since=turn)
        some = [end for end in ends if chance.random() < 0.5]
        places = [place for place, end in enumerate(some) if end in kept]
        assert history.last_kept(some) == max(places, default=None)


def test_a_stream_is_told_though_another_step_came_first(rig):
    rig.save()
    loop = rig.worker.steps(iter(range(3)))
    next(loop)[0].push().wait()
    rig.roll_back()
    rig.worker.begin().push().wait()
    with pytest.raises(paceline.RolledBack, match="undone batches of this loop"):
        next(loop)


def test_a_loop_follows_two_rollbacks_between_its_steps(rig):
    for turn, (step, batch) in enumerate(rig.worker.steps(range(6))):
        step.push({"seen": ([batch], [1])}).wait()
        if turn == 1:
            rig.save("first")
        if turn == 4:
            rig.roll_back("first")
            rig.worker.begin().push().wait()
            rig.save("second")
            rig.roll_back("second")
    assert rig.counts(6) == [1] * 6


@pytest.mark.parametrize("then", ["nothing", "a step", "a loop", "a look"])
@pytest.mark.parametrize("is_left", [False, True])
def test_close_tells_once_of_an_undone_loop_that_was_over(rig, then, is_left):
    rig.save()
    for step, batch in rig.worker.steps(range(3)):
        step.push({"seen": ([batch], [1])}).wait()
        if is_left:
            break
    rig.roll_back()
    if then == "a step":
        rig.worker.begin().push()
    elif then == "a loop":
        rig.train([3])
    elif then == "a look":
        assert rig.worker.rolled_back_at
    with pytest.raises(paceline.RolledBack, match="ended or left"):
        rig.worker.close()


def test_close_tells_of_the_loop_before_one_that_went_back(rig):
    rig.save()
    rig.train([0])
    for turn, (step, batch) in enumerate(rig.worker.steps([1, 2])):
        step.push({"seen": ([batch], [1])}).wait()
        if turn == 0:
            rig.roll_back()
    assert rig.counts(3) == [0, 1, 1]
    with pytest.raises(paceline.RolledBack, match="ended or left"):
        rig.worker.close()


def test_close_is_silent_if_the_checkpoint_has_all_loops(rig):
    rig.train([0, 1])
    rig.save()
    rig.worker.begin().push({"seen": ([2], [1])}).wait()
    rig.roll_back()
    rig.worker.close()
    assert rig.counts(3) == [1, 1, 0]


@pytest.mark.parametrize("is_saved_step_undone", [False, True])
def test_a_drop_before_a_stop_is_no_step_for_a_rollback_to_undo(rig, is_saved_step_undone):
    rig.save("before")
    for step, batch in rig.worker.steps(range(3)):
        if batch == 1:
            rig.cluster.run("evict", "w")
            rig.worker.stop_job()
        ticket = step.push({"seen": ([batch], [1])})
        if batch == 0:
            ticket.wait()
    assert ticket.state == "dropped"
    rig.save("after")
    rig.roll_back("before" if is_saved_step_undone else "after")
    with pytest.raises(paceline.RolledBack) if is_saved_step_undone else nullcontext():
        rig.worker.close()
    assert rig.counts(2) == [0 if is_saved_step_undone else 1, 0]


def test_close_is_silent_if_the_script_has_seen_the_rollback_and_begun_again(rig):
    rig.save()
    rig.train([0, 1])
    rig.roll_back()
    if rig.worker.rolled_back_at:
        rig.train([0, 1])
    rig.worker.close()
    assert rig.counts(2) == [1, 1]


def hold_commits(rig):
    """In lockstep, no step is saved until the worker that this gives has closed."""
    rig.cluster.run("set", "stuck_timeout=600", "start_timeout=600")
    return rig.cluster.connect("idler")


@pytest.mark.parametrize("rig", ["lockstep"], indirect=True)
def test_a_cursor_tells_of_a_rollback_that_came_while_it_waited(rig):
    def roll_back_amid_the_wait():
        while "idler" not in rig.cluster.status()["waiting_for"]:
            time.sleep(0.05)
        rig.cluster.run("restore", rig.folder / "saved", "--replace", "--undo-ended")

    rig.worker.begin().push(cursor=b"0").wait()
    rig.save()
    rig.train([0])
    rig.worker.begin().push(cursor=b"1").wait()
    with hold_commits(rig), ThreadPoolExecutor() as pool:
        ticket = rig.worker.begin().push(cursor=b"2")
        rollback = pool.submit(roll_back_amid_the_wait)
        assert rig.worker.cursor == b"0"
        rollback.result()
    assert ticket.state == "dropped"
    rig.train([0, 1])
    rig.worker.close()
    assert rig.counts(2) == [1, 1]


@pytest.mark.parametrize("rig", ["lockstep"], indirect=True)
def test_a_cursor_that_timed_out_tells_of_no_rollback(rig):
    rig.save()
    rig.train([0])
    rig.roll_back()
    rig.worker.begin().push().wait()
    with hold_commits(rig):
        rig.worker.begin(timeout=0.1).push(cursor=b"1")
        with pytest.raises(paceline.Unavailable, match="cursor"):
            _ = rig.worker.cursor
    rig.worker.begin().push().wait()
    rig.train([1])
    with pytest.raises(paceline.RolledBack, match="ended or left"):
        rig.worker.close()
    assert rig.counts(2) == [0, 1]


@pytest.mark.parametrize("rig", ["lockstep"], indirect=True)
def test_a_close_that_timed_out_tells_of_an_undone_loop_when_it_is_repeated(rig):
    rig.save()
    rig.train([0])
    rig.roll_back()
    rig.worker.begin().push().wait()
    with hold_commits(rig):
        rig.worker.begin().push()
        with pytest.raises(paceline.Unavailable, match="to leave the job"):
            rig.worker.close(timeout=3)
    with pytest.raises(paceline.RolledBack, match="ended or left"):
        rig.worker.close()


def test_close_tells_of_an_undone_loop_though_it_has_a_drop_to_tell_of_too(rig):
    rig.save()
    rig.train([0])
    step = rig.worker.begin()
    rig.roll_back()
    step.push()
    with pytest.raises(paceline.RolledBack, match="ended or left") as raised:
        rig.worker.close()
    assert isinstance(raised.value.__context__, paceline.StepDropped)
    rig.worker.close()


@pytest.mark.parametrize("then", ["nothing", "trains it again", "comes after it"])
def test_close_tells_of_an_earlier_pass_that_a_rollback_has_undone(rig, then):
    def train(name, first):
        for step, items in rig.worker.steps(paceline.Pass(name, 3, 2, drop_last=True)):
            step.push({"seen": (items + first, [1, 1])})

    rig.save("before it")
    train("first", 0)
    rig.save("after it")
    rig.roll_back("after it" if then == "comes after it" else "before it")
    train("second", 2)
    if then == "trains it again":
        train("first", 0)
    is_lost = then == "nothing"
    with pytest.raises(paceline.RolledBack, match="pass 'first'") if is_lost else nullcontext():
        rig.worker.close()
    assert rig.counts(4) == [not is_lost] * 2 + [1, 1]


@pytest.mark.parametrize("is_followed_by_another", [False, True])
def test_a_script_is_not_told_of_its_own_rollback(rig, is_followed_by_another):
    rig.save()
    rig.train([0])
    paceline.restore(rig.folder / "saved", rig.cluster.job, replace=True)
    if is_followed_by_another:
        rig.train([1])
        rig.roll_back()
        with pytest.raises(paceline.RolledBack):
            rig.worker.close()
    rig.worker.close()
    assert rig.counts(2) == [0, 0]
