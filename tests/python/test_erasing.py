"""Erased ids go from the table, and from all that is made of it afterwards."""

import os
import signal
import subprocess
import time

import numpy as np
import pytest
from numpy.testing import assert_array_equal
from torch_support import lockstep_job, lone_worker  # noqa: F401

import paceline

KEYS = np.arange(100)
INIT = paceline.Normal(1)


def push(worker, keys):
    worker.begin().push({"ids": (keys, np.ones((len(keys), 3)))}).wait(60)


@pytest.mark.parametrize("options", [{}, {"store_bf16": True, "max_rows": 999, "average": 0.5}])
def test_followers_increments_and_checkpoints_lose_them(job, worker, up, tmp_path, options):
    worker.sparse("ids", 3, optimizer=paceline.Adam(0.1), init=INIT, **options)
    push(worker, KEYS)
    paceline.export(tmp_path / "full", job)
    paceline.checkpoint(tmp_path / "series", job, keep=2)
    observer = paceline.observe(job)
    with paceline.follow(job) as follower, observer.snapshot() as earlier:
        expected = observer.read({"ids": KEYS})["ids"].copy()
        worker.erase("ids", [*KEYS[:40], 7, 12345])
        assert len(earlier.keys("ids")) == 100
        expected[:40] = paceline.initial_rows("ids", 3, INIT, KEYS[:40])
        paceline.export(tmp_path / "increment", job, since=tmp_path / "full")
        paceline.checkpoint(tmp_path / "series", job, keep=2)
        other = up(shards=3, replicas=1, spares=0)
        paceline.restore(tmp_path / "series", other.job)
        with paceline.observe(other.job).snapshot() as restored:
            exported = paceline.load_export(tmp_path / "full", tmp_path / "increment")
            for model in (follower.wait(timeout=60), exported, restored):
                assert_array_equal(model.keys("ids"), KEYS[40:])
                assert_array_equal(model.read({"ids": KEYS})["ids"], expected)
    assert_array_equal(worker.begin().read({"ids": KEYS})["ids"], expected)


def test_an_id_that_comes_back_has_neither_its_state_nor_its_count(worker):
    worker.sparse("ids", 3, optimizer=paceline.Adagrad(1), min_count=2)
    for keys in ([1], [1], [1, 2]):
        push(worker, keys)
    worker.erase("ids", [1, 2])
    for expected in (0, -1):
        push(worker, [1, 2])
        assert_array_equal(paceline.observe(worker.job).read({"ids": [1, 2]})["ids"], expected)


def test_the_command_erases_all_of_a_file_or_none_and_a_failover_keeps_that(up, tmp_path):
    cluster, file = up(shards=2, spares=0), tmp_path / "ids"
    with cluster.connect("worker") as worker:
        worker.sparse("ids", 3)
        worker.dense("tower", 3)
        push(worker, [-1, 1, 2, 3])
        with pytest.raises(ValueError, match="it is dense"):
            worker.erase("tower", [1])
    file.write_text("1\nthree\n")
    for arguments in (["--from", file], ["--from", tmp_path / "absent"], ["--from", tmp_path], []):
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run("table", "erase", "ids", *arguments)
    assert cluster.observe("ids", [1]).all()
    file.write_text("1\n-1\n")
    assert "Erased 3 ids" in cluster.run("table", "erase", "ids", 2, "--from", file)
    cluster.kill_primary()
    assert_array_equal(cluster.observe("ids", [-1, 1, 2, 3])[:, 0], [0, 0, 0, 1])


@pytest.mark.parametrize("way_back", ["rollback", "assignment"])
def test_the_repeat_of_an_erasure_that_timed_out_erases_again(up, tmp_path, way_back):
    cluster = up(shards=1, replicas=1, spares=0, patient=True)
    (replica,) = (node["pid"] for node in cluster.status()["nodes"] if node["role"] == "replica")
    with cluster.connect("worker") as worker, cluster.connect("other") as other:
        for each in worker, other:
            each.sparse("ids", 3)
        worker.assign({"ids": ([1, 2], np.ones((2, 3)))})
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        os.kill(replica, signal.SIGSTOP)
        with pytest.raises(paceline.Unavailable):
            worker.erase("ids", [1], timeout=0.5)
        os.kill(replica, signal.SIGCONT)
        deadline = time.monotonic() + 60
        while cluster.observe("ids", [1]).any():
            assert time.monotonic() < deadline
        if way_back == "rollback":
            paceline.restore(tmp_path / "saved", cluster.job, replace=True)
        else:
            other.assign({"ids": ([1], np.ones((1, 3)))})
        assert cluster.observe("ids", [1]).all()
        worker.erase("ids", [1])
    assert_array_equal(cluster.observe("ids", [1, 2])[:, 0], [0, 1])
