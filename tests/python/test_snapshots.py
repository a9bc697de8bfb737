import contextlib
import os
import signal
import time

import numpy as np
import pytest

import paceline

KEYS = np.arange(200)
MOST_VERSIONS = 16


def add_one(worker):
    sparse, dense = worker.sparse("s", 1), worker.dense("d", 5000)
    worker.begin().push({sparse: (KEYS, np.ones(len(KEYS))), dense: np.ones(5000)}).wait(60)


def values_in(reader):
    read = reader.read({"s": KEYS, "d": None}, timeout=60)
    return {*read["s"].ravel(), *read["d"]}


def test_a_snapshot_holds_one_version_through_training_and_a_failure(up):
    cluster = up()
    with cluster.connect("w") as worker:
        add_one(worker)
        with paceline.observe(cluster.job).snapshot() as first:
            add_one(worker)
            second = paceline.observe(cluster.job).snapshot()
            cluster.kill_primary()
            add_one(worker)
            assert (values_in(first), values_in(second)) == ({1}, {2})
            assert first.read({"d": None}).version == first.version < second.version
        assert values_in(paceline.observe(cluster.job)) == {3}
        with pytest.raises(paceline.Error, match="closed"):
            values_in(first)


def test_a_snapshot_that_no_replica_has_any_more_says_so(up):
    cluster = up(shards=1, replicas=1, durability="memory")
    with cluster.connect("w") as worker:
        add_one(worker)
        snapshot = paceline.observe(cluster.job).snapshot()
        add_one(worker)
    cluster.run("down")
    up()
    with pytest.raises(paceline.SnapshotLost, match="snapshot"):
        values_in(snapshot)
    assert values_in(paceline.observe(cluster.job).snapshot()) == {2}


def test_closing_a_snapshot_frees_its_version(up):
    cluster = up()
    observer = paceline.observe(cluster.job)
    with cluster.connect("w") as worker:
        held = []
        for _ in range(MOST_VERSIONS):
            add_one(worker)
            held.append(observer.snapshot())
        add_one(worker)
        with pytest.raises(ValueError, match="limit"):
            observer.snapshot()
        assert observer.snapshot(may_be_older=True).version == held[-1].version
        held[0].close()
        assert values_in(observer.snapshot()) == {MOST_VERSIONS + 1}


def test_a_dead_clients_snapshots_lapse_and_a_live_ones_last(up):
    cluster = up(shards=1, mode="async")
    script = f"""
import paceline, time
with paceline.connect() as worker:
    held = []
    for _ in range({MOST_VERSIONS - 1}):
        worker.begin().push({{"d": [1] * 5000}}).wait()
        held.append(paceline.observe().snapshot())
print(flush=True)
time.sleep(300)
"""
    with cluster.connect("w") as worker:
        add_one(worker)
        observer = paceline.observe(cluster.job)
        kept = observer.snapshot()
        with cluster.python("-c", script) as process:
            process.stdout.readline()
            os.kill(process.pid, signal.SIGKILL)
        add_one(worker)
        with pytest.raises(ValueError, match="limit"):
            observer.snapshot()
        another = None
        while another is None:
            time.sleep(1)
            with contextlib.suppress(ValueError):
                another = observer.snapshot()
        assert values_in(kept) == {1}


def test_dropping_the_snapshots_of_a_job_that_is_gone_does_not_wait_for_it(up):
    cluster = up(shards=1)
    held = [paceline.observe(cluster.job).snapshot() for _ in range(30)]
    cluster.run("down")
    began = time.monotonic()
    held.clear()
    assert time.monotonic() - began < 15  # A wait takes a second for each.


def test_a_snapshot_refuses_a_table_that_was_half_loaded_even_after_a_rollback(up, tmp_path):
    cluster = up(shards=1)
    with cluster.connect("w") as worker, contextlib.ExitStack() as stack:
        observer, snapshots = paceline.observe(cluster.job), []
        worker.dense("whole", 1, values=[1])

        def pretrained():
            yield KEYS[:100], np.ones((100, 1))
            snapshots.append(stack.enter_context(observer.snapshot()))
            yield KEYS[100:], np.ones((100, 1))

        worker.sparse("t", 1, values=pretrained())
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        paceline.restore(tmp_path / "saved", cluster.job, replace=True)
        observer.tables()
        assert snapshots[0].read({"whole": None})["whole"] == 1
        with pytest.raises(ValueError, match="after the snapshot"):
            snapshots[0].read({"t": KEYS})


def test_a_snapshot_refuses_a_later_table_of_the_same_name(up):
    cluster = up(shards=1)
    with cluster.connect("w") as worker:
        worker.dense("t", 1, values=[1])
        observer = paceline.observe(cluster.job)
        with observer.snapshot() as snapshot:
            paceline.drop_table("t", cluster.job)
            worker.tables()
            worker.dense("t", 1, values=[2])
            observer.tables()
            with pytest.raises(ValueError, match="after the snapshot"):
                snapshot.read({"t": None})
