"""Replicas know which rows of a large table have changed, for increments and for followers."""

import os
import signal
import threading
import time

import numpy as np
import pytest
from safetensors.numpy import load_file
from test_increments import bits

import paceline

ROWS, DIM = 60_000, 16
REWRITTEN = np.arange(30_000, 30_100)


def push(worker, keys):
    rows = np.random.default_rng(len(keys)).standard_normal((len(keys), DIM))
    worker.begin().push({"ads": (keys, rows)}).wait(60)


class Chain:
    def __init__(self, cluster, worker, folder):
        self.cluster, self.worker, self.files = cluster, worker, [folder / "base"]
        paceline.export(self.files[0], cluster.job)

    def add(self):
        """Returns its keys, those removed, and the part of the shards that knew their changes."""
        job, folder = self.cluster.job, self.files[0].parent
        # Only a comparison can tell that these are as they were.
        self.worker.assign({"ads": (REWRITTEN, self.cluster.observe("ads", REWRITTEN))})
        self.files.append(folder / f"increment{len(self.files)}")
        paceline.export(self.files[-1], job, since=self.files[-2])
        paceline.export(folder / "apart/full", job)
        assert bits(paceline.load_export(*self.files)) == bits(
            paceline.load_export(folder / "apart/full")
        )
        tensors = load_file(self.files[-1])
        keys = tensors.get("ads.keys", [])
        known = np.isin(REWRITTEN, keys).mean()
        return np.setdiff1d(keys, REWRITTEN).tolist(), list(tensors.get("ads.removed", [])), known


@pytest.mark.parametrize("options", [{}, {"store_bf16": True}], ids=["plain", "bf16"])
def test_an_increment_has_the_rows_written_and_just_the_keys_that_are_gone(up, tmp_path, options):
    cluster = up(shards=2, replicas=1, spares=0, durability="memory", patient=True)
    with cluster.connect("worker") as worker:
        worker.sparse("ads", DIM, optimizer=paceline.Adagrad(), **options)
        push(worker, np.arange(ROWS))
        chain = Chain(cluster, worker, tmp_path)
        push(worker, [5, 6, ROWS, ROWS + 1])
        worker.erase("ads", [6, 7, 8, ROWS + 1, ROWS + 2])
        push(worker, [8])
        assert chain.add() == ([5, 8, ROWS], [6, 7], 1)
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        push(worker, [6])
        worker.erase("ads", [6, ROWS])
        assert chain.add() == ([], [ROWS], 1)

        push(worker, np.arange(100, 120))
        worker.erase("ads", np.arange(200, 220))
        replica = next(it for it in paceline.status(cluster.job)["nodes"] if it["shard"] == 0)
        os.kill(replica["pid"], signal.SIGTERM)
        while os.path.exists(f"/proc/{replica['pid']}/exe"):
            time.sleep(0.05)
        cluster.run("up")
        keys, removed, known = chain.add()
        assert (keys, removed) == (list(range(100, 120)), list(range(200, 220)))
        assert 0 < known < 1

    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    with cluster.connect("worker") as chain.worker:
        assert chain.add() == ([*range(100, 120), *range(200, 220), ROWS], [], 0)
        assert chain.add() == ([], [], 1)


def test_an_increment_is_not_written_on_a_damaged_base(up, tmp_path):
    cluster, base = up(shards=1, replicas=1, spares=0, patient=True), tmp_path / "base"
    with cluster.connect("worker") as worker:
        worker.sparse("ads", DIM)
        push(worker, np.arange(ROWS))
        paceline.export(base, cluster.job)
        push(worker, [5])
    row = cluster.observe("ads", [9]).tobytes()
    base.write_bytes(base.read_bytes().replace(row, bytes(len(row))))
    with pytest.raises(ValueError, match="is damaged"):
        paceline.export(tmp_path / "increment", cluster.job, since=base)
    assert not (tmp_path / "increment").exists()


def test_an_increment_on_another_jobs_export_is_found_by_comparing(up, tmp_path):
    cluster = up(shards=1, replicas=1, spares=0, patient=True)
    with paceline.local_cluster(1, replicas=1, spares=0) as other, paceline.connect(other) as twin:
        twin.sparse("ads", DIM)
        push(twin, np.arange(1, ROWS + 1))
        paceline.export(tmp_path / "other", other)
    with cluster.connect("worker") as worker:
        worker.sparse("ads", DIM)
        push(worker, np.arange(ROWS))
        paceline.export(tmp_path / "own", cluster.job)
    report = paceline.export(tmp_path / "increment", cluster.job, since=tmp_path / "other")
    assert (report["weights"], report["removed_rows"]) == (ROWS * DIM, 1)
    both = paceline.load_export(tmp_path / "other", tmp_path / "increment")
    assert bits(both) == bits(paceline.load_export(tmp_path / "own"))


def test_a_follower_of_a_nearly_full_shard_keeps_its_copy_and_serves_whole_versions(up, capfd):
    cluster = up(shards=1, replicas=1, spares=0, durability="memory", patient=True)
    cluster.run("down")
    file = cluster.job / "job.toml"
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 128"))
    cluster.run("up")
    groups = np.arange(56_000).reshape(14, -1)
    done = threading.Event()

    def sweep():
        for keys in groups:
            worker.begin().push({"ads": (keys, np.ones((len(keys), 256)))}).wait(60)

    def train():
        while not done.is_set():
            sweep()

    def assert_one_version(model):
        steps = -model.read({"ads": groups.ravel()})["ads"].reshape(len(groups), -1)
        assert (steps == steps[:, :1]).all()
        assert (np.diff(steps[:, 0]) <= 0).all()
        assert steps[0, 0] - steps[-1, 0] <= 1
        return steps[-1, 0]

    with cluster.connect("worker") as worker:
        worker.sparse("ads", 256, optimizer=paceline.SGD(lr=1), init=paceline.Constant(0))
        sweep()
        with paceline.follow(cluster.job, interval=3600) as follower:
            sweep()  # The replica cannot keep the old rows.
            assert assert_one_version(follower.wait(60)) == 2
            assert "is lost" not in capfd.readouterr().err
        with paceline.follow(cluster.job, interval=0.01) as follower:
            trainer = threading.Thread(target=train)
            trainer.start()
            try:
                while -cluster.observe("ads", [0])[0, 0] < 7:
                    assert_one_version(follower.latest())
            finally:
                done.set()
                trainer.join()
            assert assert_one_version(follower.wait(60)) == -cluster.observe("ads", [0])[0, 0]
