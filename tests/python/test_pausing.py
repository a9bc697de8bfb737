"""Workers that are not training hold nobody. No worker here may die for being slow."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import paceline

PATIENT = {"stuck_timeout": 600, "min_workers": 2}


def train(worker, steps):
    for step, _ in worker.steps(range(steps), timeout=60):
        step.push({"t": [1]})


def pair(cluster):
    workers = cluster.connect("a"), cluster.connect("b")
    for worker in workers:
        worker.dense("t", 1)
    return workers


@pytest.mark.parametrize("mode", ["lockstep", 1])
def test_a_paused_worker_holds_nobody_and_goes_on_afterwards(up, mode):
    cluster = up(mode=mode, **PATIENT)
    a, b = pair(cluster)
    with a, b:
        with a.paused(), a.paused():
            train(b, 10)
            with pytest.raises(ValueError, match="paused"):
                a.begin()
        with b.paused():
            step = a.begin(timeout=60)
            assert step.clock >= 9
            step.push({"t": [1]}).wait(60)
    assert_array_equal(cluster.observe("t"), [11])


def test_ranks_that_pause_together_stay_in_lockstep(up):
    cluster = up(mode="lockstep", **PATIENT)

    def run(worker):
        seen = []
        with worker:
            for step, batch in worker.steps(range(9), timeout=60):
                seen.append(step.read({"t": None})["t"][0])
                if batch == 5:
                    with worker.paused():
                        pass
                step.push({"t": [1]})
                if batch % 3 == 0:
                    with worker.paused():
                        assert cluster.observe("t")[0] == 2 * batch + 2
        return seen

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(run, pair(cluster))) == [list(range(0, 18, 2))] * 2


def test_a_batch_is_redone_if_the_others_went_on_while_its_step_was_paused(up):
    cluster = up(mode="lockstep", **PATIENT)
    a, b = pair(cluster)
    handed = []
    with a:
        for step, batch in a.steps(range(2), timeout=60):
            if not handed:
                with a.paused(), b:
                    train(b, 3)
            handed.append(batch)
            step.push({"t": [10]})
    assert handed == [0, 0, 1]
    assert_array_equal(cluster.observe("t"), [23])


@pytest.mark.parametrize("pushed", [False, True])
def test_a_loop_left_by_break_holds_nobody(up, pushed):
    cluster = up(mode=1, **PATIENT)
    a, b = pair(cluster)
    with a, b:
        for step in a.steps(catch_up=False):
            if pushed:
                step.push({"t": [1]})
            break
        train(b, 10)
        train(a, 10)
    assert_array_equal(cluster.observe("t"), [20 + pushed])


@pytest.mark.parametrize("mode", ["lockstep", 3, "async"])
def test_one_worker_stops_every_kind_of_loop(up, mode):
    cluster = up(mode=mode, stuck_timeout=600, min_workers=4)
    sources = [None, None, iter(int, 1), paceline.Pass("endless", 10**12, 4)]
    all_stopped = threading.Barrier(4)

    def run(rank):
        pushes = 0
        with cluster.connect(f"w{rank}") as worker:
            table = worker.dense("t", 1)
            for turn in worker.steps(sources[rank], timeout=60):
                (turn if sources[rank] is None else turn[0]).push({table: [1]})
                pushes += 1
                if rank == 0 and pushes == 5:
                    worker.stop_job("early")
            assert worker.stopped
            assert list(worker.steps(range(3))) == []
            with pytest.raises(paceline.Stopped):
                worker.begin()
            all_stopped.wait(60)
            worker.clear_stop()
            train(worker, 2)
        return pushes + 2

    with ThreadPoolExecutor(4) as pool:
        pushes = list(pool.map(run, range(4)))
    assert pushes[0] == 7
    with cluster.connect("tomorrow") as worker:
        assert not worker.stopped
        train(worker, 1)
    assert_array_equal(cluster.observe("t"), [np.sum(pushes) + 1])


@pytest.mark.parametrize("has_stopped", [False, True])
def test_a_rank_that_waits_at_a_barrier_does_not_hold_anothers_cursor(up, has_stopped):
    cluster = up(mode="lockstep", shards=1, replicas=1, patient=True, **PATIENT)
    cluster.run("set", "start_timeout=600")
    a, b = pair(cluster)
    with ThreadPoolExecutor() as pool, b, a:
        for number in (0, 1):
            list(pool.map(paceline.Worker.barrier, (a, b), ("met", "met"), (number, number)))
        a.begin(timeout=60).push({"t": [1]}, cursor=b"1")
        if has_stopped:
            b.stop_job()
        waiting = pool.submit(b.barrier, "met", 2)
        assert a.cursor == b"1"
        a.barrier("met", 2)
        waiting.result()
