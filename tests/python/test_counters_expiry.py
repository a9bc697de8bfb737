"""Weightless pushes age the tables that they reach, and no others (docs/tables.md, Expiry)."""

import numpy as np
import pytest

import paceline

KEYS = np.arange(100)


def declare(worker):
    worker.sparse("model", 1, optimizer=paceline.SGD(1), expire_after=10)
    worker.sparse("counts", 1, expire_after=5)


def count(worker, keys):
    for key in keys:
        worker.begin().push({"counts": ([key], [[1]])}, weightless=True).wait(60)


def train(worker, keys):
    for key in keys:
        worker.begin().push({"model": ([key], [[1]])}).wait(60)


def rows(reader, table="counts"):
    return np.flatnonzero(reader.read({table: KEYS})[table]).tolist()


@pytest.fixture
def job():
    patience = {"silent_timeout": 600, "idle_timeout": 600, "stuck_timeout": 600}
    with paceline.local_cluster(2, replicas=1, mode="async", **patience) as job:
        with paceline.connect(job) as worker:
            declare(worker)
            train(worker, range(3))
            count(worker, range(20))
        yield job


def test_counters_age_by_their_own_pushes_and_by_training(job):
    with paceline.connect(job) as worker, paceline.observe(job) as observer:
        assert rows(observer) == [*range(14, 20)]
        assert rows(observer, "model") == [0, 1, 2]
        with observer.snapshot() as earlier:
            train(worker, [3, 4])
            assert rows(observer) == [*range(16, 20)]
            count(worker, range(20, 60))
            assert rows(earlier) == sorted(earlier.keys("counts")) == [*range(14, 20)]
        assert paceline.list_tables(job)[0]["rows"] < 30
        assert rows(observer, "model") == [0, 1, 2, 3, 4]


def test_a_clock_that_a_scorer_and_a_trainer_share_counts_once(job):
    with paceline.connect(job) as scorer, paceline.connect(job) as trainer:
        for key in range(20, 40):
            count(scorer, [key])
            train(trainer, [key])
        assert rows(paceline.observe(job)) == [*range(34, 40)]


@pytest.mark.parametrize("way", ["rollback", "restore", "reshard"])
def test_a_copy_of_the_job_has_the_same_ages(job, way, tmp_path):
    paceline.checkpoint(tmp_path / "saved", job)
    with paceline.local_cluster(1, replicas=1) as other:
        if way == "rollback":
            with paceline.connect(job) as worker:
                count(worker, range(50, 60))
            paceline.restore(tmp_path / "saved", job, replace=True)
        elif way == "restore":
            paceline.restore(tmp_path / "saved", job := other)
        else:
            paceline.reshard(3, job, timeout=120)
        with paceline.connect(job) as worker, paceline.observe(job) as observer:
            assert rows(observer) == [*range(14, 20)]
            count(worker, [20, 21])
            assert rows(observer) == [*range(16, 22)]
            assert rows(observer, "model") == [0, 1, 2]


def test_exports_and_followers_lose_the_same_rows(job, tmp_path):
    with paceline.connect(job) as worker, paceline.follow(job) as follower:
        assert rows(first := follower.latest()) == [*range(14, 20)]
        count(worker, [20, 21])
        while 21 not in rows(follower.latest()):
            follower.wait(60)
        assert rows(follower.latest()) == [*range(16, 22)]
        assert rows(first) == [*range(14, 20)]
    paceline.export(tmp_path / "model", job)
    assert rows(paceline.load_export(tmp_path / "model")) == [*range(16, 22)]
