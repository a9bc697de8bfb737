import os
import time
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_array_equal
from safetensors.numpy import load_file

import paceline

SMALL = {"shards": 1, "replicas": 1}


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def test_a_job_is_started_steered_saved_and_removed_from_python(tmp_path):
    with paceline.local_cluster(shards=3, mode="lockstep", stuck_timeout=77) as job:
        nodes = paceline.status(job)["nodes"]
        assert {node["shard"] for node in nodes if node["role"] == "replica"} == {0, 1, 2}
        assert paceline.status(job)["settings"]["stuck_timeout"] == 77
        with paceline.connect(job) as worker:
            table = worker.dense("t", 1, optimizer=paceline.SGD(lr=1), age_aware=False)
            step = worker.begin()
            assert step.mode == "lockstep"
            step.push({table: [-1]})
        boundary = max(paceline.set_mode(2, job)["boundary"], paceline.set_lr(4, job)["boundary"])
        with paceline.connect(job) as worker:
            step = next(step for step in worker.steps() if step.clock >= boundary)
            assert step.bound == 2
            step.push({table: [-1]})
        paceline.checkpoint(tmp_path / "saved", job)
        assert paceline.export(tmp_path / "weights", job)["weights"] == 1
    assert not os.path.exists(job)
    assert not any(is_running(node["pid"]) for node in nodes)
    assert_array_equal(load_file(tmp_path / "weights")["t"], [5])

    with paceline.local_cluster(**SMALL) as job:
        paceline.restore(tmp_path / "saved", job)
        assert_array_equal(paceline.observe(job).read({"t": None})["t"], [5])
        with pytest.raises(ValueError, match="sometimes"):
            paceline.set_mode("sometimes", job)


def test_a_cluster_in_a_folder_keeps_its_data_and_has_one_holder(tmp_path):
    with paceline.local_cluster(**SMALL, durability="memory", folder=tmp_path / "job") as job:
        with paceline.connect(job) as worker:
            worker.dense("t", 2, values=np.float32([1, 2]))
        with pytest.raises(ValueError, match="running already"), paceline.local_cluster(folder=job):
            pass
        assert paceline.status(job)["nodes"]
    with paceline.local_cluster(folder=job):
        assert_array_equal(paceline.observe(job).read({"t": None})["t"], [1, 2])


def test_a_cluster_in_memory_keeps_checkpoints_in_its_folder(tmp_path):
    kept = paceline.local_cluster(**SMALL, durability="memory", folder=tmp_path / "job")
    with kept as job, paceline.connect(job) as worker:
        worker.dense("t", 2, values=np.float32([1, 2]))
    with paceline.local_cluster(**SMALL) as job:
        paceline.restore(tmp_path / "job/checkpoints", job)
        assert_array_equal(paceline.observe(job).read({"t": None})["t"], [1, 2])


def test_a_bad_option_is_named_and_leaves_no_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    for options, named in [({"workers": 3}, "workers"), ({"shards": 0}, "shard")]:
        with pytest.raises(ValueError, match=named), paceline.local_cluster(**options):
            pass
    assert list(tmp_path.iterdir()) == []


def test_a_killed_script_leaves_no_cluster(python):
    script = """
import paceline, time
with paceline.local_cluster(shards=1, replicas=1) as job:
    print(job, flush=True)
    time.sleep(300)
"""
    with python("-c", script) as process:
        job = process.stdout.readline().strip()
        nodes = paceline.status(job)["nodes"]
        process.kill()
    while os.path.exists(job):
        time.sleep(0.05)
    assert not any(is_running(node["pid"]) for node in nodes)
