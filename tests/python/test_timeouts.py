"""A call that timed out is applied whole or not at all, once, and in its sender's order."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from numpy.testing import assert_array_equal

import paceline


def has_stopped(pid):
    return psutil.Process(pid).status() == psutil.STATUS_STOPPED


@contextlib.contextmanager
def stalled(cluster):
    pids = [node["pid"] for node in cluster.status()["nodes"] if node["role"] == "replica"]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        # A process's other threads work on until the one that takes the signal has been scheduled.
        while not all(map(has_stopped, pids)):
            time.sleep(0.001)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def add_one(worker, table):
    for step, _ in worker.steps([None]):
        step.push({table: [1]})


def test_a_repeated_assign_is_applied_once(up):
    cluster = up(mode="async", shards=1)
    with cluster.connect("a") as a:
        table = a.dense("t", 1, values=[5])
        with stalled(cluster):
            for _ in range(3):
                with pytest.raises(paceline.Unavailable):
                    a.assign({table: [0]}, timeout=0.1)
        while cluster.observe("t") != 0:
            time.sleep(0.01)
        with cluster.connect("b") as b:
            add_one(b, table)
        a.assign({table: [0]})
        assert cluster.observe("t") == 1
        a.assign({table: [0]})
        assert cluster.observe("t") == 0


def test_an_assign_that_timed_out_never_follows_later_ones_or_steps(up):
    cluster = up(mode="async", shards=2)
    with cluster.connect("a") as a:
        table = a.dense("t", 1)
        with stalled(cluster):
            for value in range(200):
                with pytest.raises(paceline.Unavailable):
                    a.assign({table: [value]}, timeout=0)
        a.assign({table: [1000]})
        add_one(a, table)
    assert cluster.observe("t") == 1001


def test_a_large_assign_shows_all_at_once(up):
    cluster = up(shards=2, replicas=1, durability="memory", checkpoint_every=0)
    keys, dim, done = np.arange(25_000), 1000, threading.Event()

    def watch():
        observer = paceline.observe(cluster.job)
        while not done.is_set():
            with observer.snapshot() as snapshot:
                assert len(np.unique(snapshot.read({"t": keys[::500]})["t"])) == 1

    with cluster.connect("w") as worker, ThreadPoolExecutor() as pool:
        table = worker.sparse("t", dim)
        watching = pool.submit(watch)
        try:
            for value in (1, 2):
                worker.assign({table: (keys, np.full((len(keys), dim), value, np.float32))})
        finally:
            done.set()
        watching.result()
        too_many = np.arange(2**30 // (4 * dim))
        with pytest.raises(ValueError, match="in several calls"):
            worker.assign({table: (too_many, np.zeros((len(too_many), dim), np.float32))})
    assert_array_equal(cluster.observe("t", keys[::500]), 2)
    cluster.run("down", "--force")


def test_a_load_that_timed_out_goes_on_and_never_loses_rows(up):
    cluster = up(shards=1)
    stall = contextlib.ExitStack()

    def pieces():
        for key in range(4):
            if key == 2:
                stall.enter_context(stalled(cluster))
            yield [key], [[key + 1]]

    def time_out(name, values):
        # It may also time out before it has come to the stall.
        with stall:
            while source.gi_frame.f_locals.get("key", 0) < 2:
                with pytest.raises(paceline.Unavailable):
                    worker.sparse(name, 1, values=values, timeout=0.3)

    with cluster.connect("w") as worker:
        source = pieces()
        time_out("t", source)
        worker.sparse("t", 1, values=source)
        assert_array_equal(cluster.observe("t", range(4)).ravel(), [1, 2, 3, 4])

        source = pieces()
        time_out("u", (piece for piece in source))
        with pytest.raises(ValueError, match="partly used"):
            worker.sparse("u", 1, values=(piece for piece in source))
        worker.sparse("u", 1, values=iter([(range(4), np.ones(4))]))
        assert_array_equal(cluster.observe("u", range(4)).ravel(), [1] * 4)


def test_a_stop_that_timed_out_counts_once(up):
    cluster = up(mode="async", shards=1)
    with cluster.connect("a") as a, cluster.connect("b") as b:
        with stalled(cluster), pytest.raises(paceline.Unavailable):
            a.stop_job("first", timeout=0.1)
        while not (a.stopped and b.stopped):
            time.sleep(0.01)
        b.clear_stop()
        a.stop_job("first")
        b.tables()
        assert not b.stopped


def test_a_stop_is_new_after_one_that_was_cleared_before_it_landed(up):
    cluster = up(mode="async", shards=1)
    with cluster.connect("a") as a:
        with stalled(cluster):
            for name in "first", "second":
                with pytest.raises(paceline.Unavailable):
                    a.stop_job(name, timeout=0.1)
                if name == "first":
                    a.clear_stop()
        a.stop_job("second")
        assert a.stopped


def test_an_unnamed_stop_is_final_before_it_has_landed_too(up):
    cluster = up(mode="async", shards=1)
    with cluster.connect("a") as a, stalled(cluster):
        with pytest.raises(paceline.Unavailable):
            a.stop_job(timeout=0.1)
        with pytest.raises(paceline.InvalidArgument, match="final"):
            a.clear_stop()


def test_clearing_covers_a_stop_of_its_own_that_has_yet_to_land(up):
    cluster = up(mode="async", shards=1)
    with cluster.connect("a") as a, cluster.connect("b") as b:
        with stalled(cluster):
            with pytest.raises(paceline.Unavailable):
                a.stop_job("first", timeout=0.1)
            a.clear_stop()
        while not b.stopped:
            time.sleep(0.01)
        a.tables()
        assert not a.stopped
        b.clear_stop()
        b.stop_job("second")
        a.tables()
        assert a.stopped
