import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import paceline


@pytest.fixture
def mortal(up):
    """A cluster, a worker, and a function that gets it declared dead in its current step."""
    cluster = up(mode="lockstep", stuck_timeout=0.5)
    worker = cluster.connect("mortal")
    worker.begin().push().wait()

    def kill():
        with cluster.connect("impatient") as other:
            other.begin(timeout=60).push().wait(timeout=60)

    return cluster, worker, kill


def count(step, table, items):
    return step.push({table: (items, np.ones(len(items)))}, examples=len(items))


def test_one_thread_drives_two_workers_in_lockstep(up):
    cluster = up(mode="lockstep", min_workers=2)
    with cluster.connect("a") as a:
        table = a.dense("t", size=1)
        with pytest.raises(paceline.Unavailable, match="worker"):
            a.begin(timeout=1)
        with cluster.connect("b") as b:
            first = a.begin().push({table: [1]})
            with pytest.raises(paceline.Unavailable, match=r"\bb\b"):
                first.wait(timeout=2)
            assert first.state == "pending"
            b.begin().push({b.dense("t", size=1): [2]})
            first.wait()
            assert first.state == "saved"
    assert_array_equal(cluster.observe("t"), [3])


def test_a_cursor_holds_16_kib(up):
    cluster, cursor = up(), bytes(range(256)) * 64
    with cluster.connect("w") as worker:
        step = worker.begin()
        with pytest.raises(paceline.InvalidArgument, match="over the limit of 16384"):
            step.push(cursor=cursor + b"!")
        step.push(cursor=cursor)
    with cluster.connect("w") as worker:
        assert worker.cursor == cursor


def test_the_cursor_survives_a_replacement_and_a_restart(up):
    cluster = up()
    first = cluster.connect("w")
    assert first.cursor is None
    first.begin().push(cursor=b"part\0-7").wait()
    with cluster.connect("w") as second:
        with pytest.raises(paceline.Replaced, match="replaced"):
            first.begin()
        first.close()
        assert second.cursor == b"part\0-7"
        second.begin().push(cursor=b"")
    cluster.run("down")
    with pytest.raises(paceline.Unavailable, match="coordinator"):
        paceline.connect(cluster.job, name="w", timeout=0.5)
    with up().connect("w") as third:
        assert third.cursor == b""


def test_a_drop_is_logged_and_leaving_raises_it_unless_it_was_seen(mortal, capfd):
    _, worker, kill = mortal
    step = worker.begin()
    kill()
    seen = step.push()
    with pytest.raises(paceline.StepDropped):
        seen.wait()
    assert seen.state == "dropped"
    assert f"clock {step.clock} was dropped" in capfd.readouterr().err

    worker.begin().push().wait()
    step = worker.begin()
    kill()
    step.push()
    with pytest.raises(paceline.StepDropped, match=f": {step.clock}$"), worker:
        pass


@pytest.mark.parametrize("fatal", [1, 3])
def test_a_dropped_batch_is_handed_out_again_in_order(mortal, fatal):
    cluster, worker, kill = mortal
    handed = []
    with worker:
        table = worker.sparse("seen", dim=1)
        for step, batch in worker.steps(range(4)):
            if len(handed) == fatal:
                kill()
            handed.append(batch)
            count(step, table, [batch])
    assert handed == sorted([0, 1, 2, 3, fatal])
    assert_array_equal(cluster.observe("seen", range(4)), np.ones((4, 1)))


def test_leaving_raises_if_only_part_of_a_dropped_step_was_handed_out_again(mortal):
    _, worker, kill = mortal
    steps = worker.steps(range(4), micro_batches=2, trim=False)
    step, batches = next(steps)
    assert list(batches) == [0, 1]
    kill()
    step.push()
    step, batches = next(steps)
    assert next(batches) == 0
    step.push()
    with pytest.raises(paceline.StepDropped):
        worker.close()


def test_micro_batches_that_are_not_taken_are_left_for_the_next_step(up):
    taken = []
    with up().connect("w") as worker:
        for step, batches in worker.steps(range(7), micro_batches=3, trim=False):
            taken.append([next(batches)] if step.clock == 1 else list(batches))
            step.push()
    assert taken == [[0, 1, 2], [3], [4, 5, 6]]


def test_a_slow_worker_trims_its_steps_and_loses_no_batch(up):
    cluster = up(mode="lockstep", min_workers=3, patient=True)

    def train(name, seconds, batches):
        sizes = []
        with cluster.connect(name) as worker:
            table = worker.sparse("seen", dim=1)
            for step, parts in worker.steps(batches, micro_batches=4):
                done = []
                for part in parts:
                    time.sleep(seconds)
                    done.append(part)
                count(step, table, done)
                sizes.append(len(done))
        return sizes

    with ThreadPoolExecutor(3) as pool:
        shares = range(20), range(20, 100), range(100, 180)
        slow, *_ = pool.map(train, "abc", (0.2, 0.02, 0.02), shares)
    assert np.median(slow) < 3
    assert_array_equal(cluster.observe("seen", range(180)), np.ones((180, 1)))


def test_a_loop_can_skip_a_push_or_be_left_and_entered_again(up):
    with up().connect("w") as worker:
        for step in worker.steps(catch_up=False):
            if step.clock == 3:
                break
        assert next(worker.steps()).clock == 3


def test_prefetched_rows_hold_the_workers_own_saved_steps(up):
    with up().connect("w") as worker:
        table = worker.sparse("t", dim=1, optimizer=paceline.SGD(lr=1))
        batches = [[0, own] for own in range(1, 9)]
        for step, keys in worker.steps(
            batches, prefetch=lambda keys: {table: keys}, catch_up=False
        ):
            assert_array_equal(step.read({table: keys})[table].ravel(), [-step.clock, 0])
            count(step, table, keys).wait()


def test_prefetch_looks_one_step_ahead_once(up):
    asked = []

    def keys_of(batch):
        asked.append(batch)
        return {table: [batch]}

    with up().connect("w") as worker:
        table = worker.sparse("t", dim=1)
        for step, batches in worker.steps(range(6), micro_batches=2, prefetch=keys_of, trim=False):
            versions = [step.read({table: [batch]}).version for batch in batches]
            # From every shard, so that each has had the prefetch before this step can commit.
            fresh = step.read({table: list(range(99, 163))}).version
            assert step.clock == 0 or max(versions) < fresh
            step.push().wait()
    assert asked == [2, 3, 4, 5]


def test_every_wait_names_a_shard_that_has_lost_its_majority(up):
    cluster = up(shards=2)
    with cluster.connect("w") as worker:
        table = worker.sparse("t", dim=1)
        step = worker.begin()
        replicas = [node for node in cluster.status()["nodes"] if node["shard"] == 1]
        for node in replicas:
            os.kill(node["pid"], signal.SIGKILL)
        with pytest.raises(paceline.Unavailable, match="shard 1"):
            step.read({table: range(100)}, timeout=3)
        with pytest.raises(paceline.Unavailable, match="shard 1"):
            paceline.observe(cluster.job).read({"t": range(100)}, timeout=3)
        with pytest.raises(paceline.Unavailable, match="shard 1"):
            paceline.connect(cluster.job, name="late", timeout=3)
        ticket = count(step, table, range(100))
        for wait in (ticket.wait, worker.close):
            with pytest.raises(paceline.Unavailable, match="shard 1"):
                wait(timeout=1)
        up()
    assert ticket.state == "saved"
    assert_array_equal(cluster.observe("t", range(100)), np.ones((100, 1)))


@pytest.mark.parametrize("micro_batches", [None, 3])
def test_a_pass_trains_each_item_once_though_a_worker_crashes(up, micro_batches):
    cluster = up(min_workers=3)
    shared = paceline.Pass("epoch", items=2001, batch=16)

    def train(name):
        with contextlib.suppress(ZeroDivisionError), cluster.connect(name) as worker:
            table = worker.sparse("seen", dim=1)
            for step, items in worker.steps(shared, micro_batches=micro_batches):
                if name == "crasher" and step.clock > 3:
                    raise ZeroDivisionError
                count(step, table, np.concatenate(list(items)) if micro_batches else items)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(train, ["a", "b", "crasher"]))
    assert_array_equal(cluster.observe("seen", range(2002)).ravel(), [1] * 2001 + [0])


def test_a_weightless_push_only_adds_to_sums(up):
    with up().connect("w") as worker:
        seen = worker.dense("seen", size=1)
        trained = worker.dense("trained", size=1, optimizer=paceline.SGD(lr=1))
        step = worker.begin()
        with pytest.raises(paceline.InvalidArgument, match="'trained' has an optimizer"):
            step.push({seen: [1], trained: [1]}, weightless=True)
        with pytest.raises(paceline.InvalidArgument, match="no examples"):
            step.push({seen: [1]}, examples=2, weightless=True)
        step.push({seen: [1]}, weightless=True).wait()
        assert_array_equal(worker.begin().read({seen: None})[seen], [1])
