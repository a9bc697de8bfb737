"""A follower holds one whole version, and keeps up with whatever happens to the job."""

import itertools
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import paceline

KEYS = np.arange(40_000)


def assert_mirrors(follower, job):
    model = follower.wait(60)
    observer = paceline.observe(job)
    assert model.tables().keys() == observer.tables().keys()
    with observer.snapshot() as snapshot:
        for name, table in model.tables().items():
            keys = KEYS if table.dim else None
            np.testing.assert_array_equal(
                model.read({name: keys})[name], snapshot.read({name: keys})[name], name
            )
            if table.dim:
                np.testing.assert_array_equal(model.keys(name), snapshot.keys(name), name)


def test_every_read_is_one_whole_version_through_a_failover(up):
    cluster = up(shards=3, mode="async")
    done = threading.Event()

    def train(worker):
        rows = np.ones((len(KEYS), 32), np.float32)
        while not done.is_set():
            worker.begin().push({"rows": (KEYS, rows), "tower": np.ones(1000)}).wait(60)

    with cluster.connect("worker") as worker:
        worker.sparse("rows", 32)
        worker.dense("tower", 1000)
        thread = threading.Thread(target=train, args=(worker,))
        thread.start()
        try:
            with paceline.follow(cluster.job, interval=0.02, timeout=60) as follower:
                first, seen = follower.latest(), []
                while len(set(seen)) < 30:
                    read = follower.latest().read({"rows": KEYS, "tower": None})
                    (steps,) = np.unique(np.append(read["rows"][:, ::31], read["tower"]))
                    if steps not in seen and len(set(seen)) == 10:
                        cluster.kill_primary()
                    seen.append(steps)
                assert seen == sorted(seen)
                done.set()
                thread.join()
                assert_mirrors(follower, cluster.job)
            # A version outlives both its successors and its follower.
            (steps,) = np.unique(first.read({"rows": KEYS})["rows"])
            assert steps <= seen[0]
        finally:
            done.set()
            thread.join()


def test_it_follows_expiry_admission_new_tables_and_a_restart(up):
    cluster = up(shards=2)
    random = np.random.default_rng(0)
    with paceline.follow(cluster.job, timeout=60) as follower:
        assert follower.latest().tables() == {}
        with cluster.connect("worker") as worker:
            options = {"optimizer": paceline.Adam(), "init": paceline.Normal(1)}
            worker.sparse("rows", 3, expire_after=4, min_count=2, **options)
            for step in range(30):
                keys = random.integers(0, 300, 100)
                worker.begin().push({"rows": (keys, random.random((100, 3)))}).wait(60)
                if step == 10:
                    worker.dense("late", 5, **options)
                    worker.sparse("loaded", 1, values=iter([([1], [1]), ([2], [2])]))
                if step % 7 < 3:
                    assert_mirrors(follower, cluster.job)
        paceline.set_lr(0.5, cluster.job)
        with paceline.follow(cluster.job, tables=["late", "absent"], timeout=60) as other:
            assert list(other.latest().tables()) == ["late"]

        version = follower.wait(60).version
        cluster.run("down")
        with pytest.raises(paceline.Unavailable):
            follower.wait(0.3)
        assert follower.staleness >= 0.3
        assert follower.latest().version == version
        cluster.run("up")
        with cluster.connect("worker") as worker:
            worker.assign({"rows": ([1000], [[1, 2, 3]])})
        assert_mirrors(follower, cluster.job)


def test_a_wait_that_times_out_names_the_shard_that_is_down(up):
    cluster = up(shards=2)
    with paceline.follow(cluster.job, interval=3600, timeout=60) as follower:
        with cluster.connect("worker") as worker:
            worker.sparse("rows", 1, values=([1, 2], [1, 2]))
        pids = {node["name"]: node["pid"] for node in cluster.status()["nodes"]}
        for name in ("shard1-a", "shard1-b", "shard1-c"):
            os.kill(pids[name], signal.SIGKILL)
        with pytest.raises(paceline.Unavailable, match="shard 1"):
            follower.wait(3)


def test_it_starts_again_once_the_replicas_have_lost_its_snapshot(up, capfd):
    cluster = up(shards=2, durability="memory")
    with cluster.connect("worker") as worker:
        worker.sparse("rows", 1, values=([1, 2], [1, 2]))
        follower = paceline.follow(cluster.job, interval=3600, timeout=60)
        worker.begin().push({"rows": ([2, 3], [1, 1])})
    cluster.run("down")
    cluster.run("up")
    assert_mirrors(follower, cluster.job)
    assert "is lost" in capfd.readouterr().err


def test_followers_share_versions_and_leave_an_idle_job_alone(up):
    cluster = up(shards=1, mode="async")
    with cluster.connect("worker") as worker:
        worker.dense("steps", 1)
        followers = [paceline.follow(cluster.job, timeout=60) for _ in range(24)]
        steps, end = 0, time.monotonic() + 1
        while time.monotonic() < end:
            worker.begin().push({"steps": [1]}).wait(60)
            paceline.observe(cluster.job).snapshot().close()
            steps += 1
    assert [each.wait(60).read({"steps": None})["steps"] for each in followers] == [steps] * 24
    versions = [-2, -1]
    while versions[-1] != versions[-2]:  # Until the last snapshots have been released.
        assert len(versions) < 20
        time.sleep(0.6)
        versions.append(cluster.status()["version"])


def test_a_hundred_stay_fresh_through_a_rolling_restart(up):
    cluster = up(shards=1, mode="async")
    done, keys = threading.Event(), itertools.count()

    def train(worker):
        while not done.wait(0.01):
            worker.begin().push({"rows": ([next(keys)], [1])}).wait(60)

    def follow(number):  # The slow ones rest on more versions than a job keeps.
        time.sleep(number * 0.03)
        return paceline.follow(cluster.job, interval=3600 if number % 4 else 0.25, timeout=60)

    def assert_all_catch_up():
        pushed = len(followers[0].wait(60).keys("rows"))
        for model in pool.map(lambda each: each.wait(60), followers):
            held = model.keys("rows")
            assert len(held) >= pushed
            np.testing.assert_array_equal(held, np.arange(len(held)))

    with cluster.connect("worker") as worker, ThreadPoolExecutor(101) as pool:
        worker.sparse("rows", 1)
        trainer = pool.submit(train, worker)
        try:
            followers = list(pool.map(follow, range(100)))
            paceline.observe(cluster.job).snapshot().close()
            assert_all_catch_up()
            cluster.run("restart", "--rolling")
            assert_all_catch_up()
        finally:
            done.set()
        trainer.result()
        list(pool.map(paceline.Follower.close, followers))


def test_it_goes_over_to_a_job_that_is_rebuilt_in_the_same_folder(tmp_path):
    job = tmp_path / "job"
    with paceline.local_cluster(2, replicas=1, folder=job), paceline.connect(job) as worker:
        worker.sparse("rows", 1, values=([1], [1]))
        paceline.checkpoint(tmp_path / "saved", job)
        for _ in range(30):
            worker.begin().push({"rows": ([2], [1])}).wait(60)
        follower = paceline.follow(job, timeout=60)
    shutil.rmtree(job)
    with paceline.local_cluster(1, replicas=1, folder=job), follower:
        with pytest.raises(paceline.Unavailable):
            follower.wait(3)
        assert follower.latest().keys("rows").tolist() == [1, 2]
        paceline.restore(tmp_path / "saved", job)
        assert follower.wait(60).keys("rows").tolist() == [1]
        assert_mirrors(follower, job)


def test_bad_arguments_are_refused(up):
    job = up(shards=1).job
    for options in (
        {"interval": 0},
        {"interval": float("nan")},
        {"tables": "rows"},
        {"tables": []},
    ):
        with pytest.raises(paceline.InvalidArgument):
            paceline.follow(job, **options)
    follower = paceline.follow(job, timeout=60)
    follower.close()
    with pytest.raises(paceline.Error, match="closed"):
        follower.latest()


def test_followers_and_increments_stay_right_through_drops_changes_and_rollbacks(up, tmp_path):
    cluster = up(shards=2)
    chain = [tmp_path / "base"]

    def check():
        assert_mirrors(follower, cluster.job)
        chain.append(tmp_path / f"increment{len(chain)}")
        paceline.export(chain[-1], cluster.job, since=chain[-2])
        loaded, followed = paceline.load_export(*chain), follower.latest()
        assert loaded.tables() == followed.tables()
        queries = {name: KEYS if table.dim else None for name, table in loaded.tables().items()}
        np.testing.assert_equal(dict(loaded.read(queries)), dict(followed.read(queries)))

    def train(keys, dim=2, **options):
        with cluster.connect("worker") as worker:
            worker.sparse("rows", dim, **options)
            for key in keys:
                worker.begin().push({"rows": ([key], np.ones((1, dim)))}).wait(60)

    train(range(5))
    paceline.export(chain[0], cluster.job)
    with paceline.follow(cluster.job, interval=3600, timeout=60) as follower:
        before = follower.latest()
        cluster.run("table", "drop", "rows")
        train([7], init=paceline.Constant(3))  # Only the server can tell that it is another.
        check()
        cluster.run("table", "set", "rows", "expire_after=2")
        train(range(10, 12), init=paceline.Constant(3), expire_after=2)
        check()
        train(range(12, 14), init=paceline.Constant(3), expire_after=2)
        cluster.run("checkpoint", tmp_path / "saved")
        cluster.run("table", "set", "rows", "expire_after=0")
        check()
        assert follower.latest().keys("rows").tolist() == [11, 12, 13]
        cluster.run("table", "drop", "rows")
        check()
        train(range(20), dim=5)
        check()
        for _ in range(2):  # The clock by which rows expire goes back too.
            paceline.restore(tmp_path / "saved", cluster.job, replace=True)
            check()
            assert follower.latest().keys("rows").tolist() == [11, 12, 13]
            train(range(20, 30), init=paceline.Constant(3), expire_after=2)
            check()
        assert before.keys("rows").tolist() == [0, 1, 2, 3, 4]
