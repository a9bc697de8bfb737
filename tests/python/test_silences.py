"""Every call keeps its timeout and hears a stop, though a bucket or a child never answers."""

import itertools
import json
import math
import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest
from data_files import ids_of, lines, write
from skips import skipping

import paceline

SOON = 15  # On a busy machine. With no timeout, a silent bucket is given up after twice that.


@pytest.fixture
def cluster(up):
    return up(patient=True, shards=1, replicas=1)


@contextmanager
def silence(bucket, is_place=lambda method, path: True):
    """Gives an event that is set by the first request that gets no answer."""
    has_come, is_over = threading.Event(), threading.Event()

    def hold(method, path):
        if is_place(method, path):
            has_come.set()
            is_over.wait()

    bucket.relay.fault = hold
    try:
        yield has_come
    finally:
        is_over.set()


@contextmanager
def soon():
    began = time.monotonic()
    yield
    assert time.monotonic() - began < SOON


def fill(cluster):
    with cluster.connect("w") as worker:
        worker.assign({worker.sparse("rows", 1): ([7], [[1]])})


CALLS = {
    "checkpoint": lambda at, **more: paceline.checkpoint(at / "new", **more),
    "series": lambda at, **more: paceline.checkpoint(at / "series", keep=1, **more),
    "restore": lambda at, **more: paceline.restore(at / "series", replace=True, **more),
    "export": lambda at, **more: paceline.export(at / "next", since=at / "model", **more),
    "promote": lambda at, **more: paceline.promote(at / "model", **more),
    "follow": lambda at, **more: paceline.follow(promoted=True, **more),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_call_keeps_its_timeout_wherever_a_bucket_falls_silent(cluster, bucket, call):
    fill(cluster)
    paceline.checkpoint(bucket / "series", cluster.job, keep=1)
    paceline.export(bucket / "model", cluster.job)
    paceline.promote(bucket / "model", cluster.job)
    for answered in 0, 2, 4:
        count = itertools.count()
        with (
            silence(bucket, lambda *_, count=count, most=answered: next(count) >= most),
            soon(),
            pytest.raises(paceline.Error, match=r"no answer from|timed out"),
        ):
            CALLS[call](bucket, job=cluster.job, timeout=1.5)


def test_a_follower_closes_while_its_bucket_is_silent(cluster, bucket, tmp_path):
    fill(cluster)
    for path in tmp_path / "model", bucket / "model":
        paceline.export(path, cluster.job)
    paceline.promote(tmp_path / "model", cluster.job)
    follower = paceline.follow(cluster.job, promoted=True, interval=3600)
    paceline.promote(bucket / "model", cluster.job)
    with silence(bucket) as has_come, soon():
        while not has_come.is_set():
            with pytest.raises(paceline.Unavailable):
                follower.wait(0.5)
        follower.close()


def test_a_timeout_ends_the_wait_for_a_credential_process(cluster, bucket, monkeypatch, tmp_path):
    (tmp_path / "config").write_text("[default]\ncredential_process = exec 2>&-; sleep 20\n")
    with monkeypatch.context() as changed:
        changed.delenv("AWS_ACCESS_KEY_ID")
        changed.delenv("AWS_SECRET_ACCESS_KEY")
        changed.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
        with soon(), pytest.raises(paceline.Error, match="timed out waiting for the credential_"):
            paceline.export(bucket / "model", cluster.job, timeout=0.5)


@pytest.mark.parametrize("answered", [0, 1, 4, 8])
def test_a_loop_times_out_on_a_silent_bucket_and_loses_nothing(cluster, bucket, answered):
    for first in range(0, 60, 20):
        bucket.put(f"clicks/{first}.txt", lines(first, first + 20))
    count, seen = itertools.count(), []
    with cluster.connect("w") as worker:
        loop = worker.steps(paceline.FilePass("p", bucket / "clicks", 10), timeout=1)

        def train():
            for step, batch in loop:
                step.push()
                seen.extend(ids_of(batch))

        with (
            silence(bucket, lambda *_: next(count) >= answered),
            soon(),
            pytest.raises(paceline.Unavailable),
        ):
            train()
        while len(seen) < 60:
            with suppress(paceline.Unavailable):  # A busy machine may miss so short a timeout.
                train()
    assert sorted(seen) == list(range(60))


def test_a_step_gets_all_its_parts_though_each_takes_longer_than_the_timeout(cluster, tmp_path):
    def slowly(batch):
        time.sleep(1.3)
        return ids_of(batch)

    write(tmp_path / "a.parquet", 0, 30)
    steps = []
    with cluster.connect("w") as worker:
        files = paceline.FilePass("p", tmp_path / "a.parquet", 10, transform=slowly)
        loop = worker.steps(files, micro_batches=3, timeout=1)
        for _ in range(60):
            with suppress(paceline.Unavailable):
                step, parts = next(loop)
                steps.append([id for ids in parts for id in ids])
                step.push()
                break
    assert steps == [list(range(30))]


def test_a_follower_waits_for_a_slow_credential_process(cluster, bucket, monkeypatch, tmp_path):
    fill(cluster)
    paceline.export(bucket / "model", cluster.job)
    version = paceline.promote(bucket / "model", cluster.job)["version"]
    names = {"AccessKeyId": "AWS_ACCESS_KEY_ID", "SecretAccessKey": "AWS_SECRET_ACCESS_KEY"}
    keys = json.dumps({key: os.environ[name] for key, name in names.items()})
    (tmp_path / "config").write_text(f"[default]\ncredential_process = sleep 2; echo '{keys}'\n")
    with monkeypatch.context() as changed:
        for name in names.values():
            changed.delenv(name)
        changed.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
        with paceline.follow(cluster.job, promoted=True, timeout=60) as follower:
            assert follower.latest().version == version


def test_a_waiting_loop_times_out_if_a_new_object_cannot_be_read(cluster, bucket):
    bucket.put("clicks/a.txt", lines(0, 10))
    with cluster.connect("w") as worker:
        for step, _ in worker.steps(paceline.FilePass("loads botocore", bucket / "clicks", 10)):
            step.push()
        files = paceline.FilePass("p", bucket / "clicks", 10, wait=math.inf)
        loop = worker.steps(files, timeout=4)
        next(loop)[0].push()
        with silence(bucket, lambda _, path: path.endswith("b.txt")):
            threading.Timer(1, bucket.put, ["clicks/b.txt", lines(10, 20)]).start()
            with soon(), pytest.raises(paceline.Unavailable, match="timed out"):
                next(loop)


@pytest.mark.parametrize("silent", ["bucket", "transform"])
def test_a_stop_ends_a_loop_that_has_no_timeout_and_loses_nothing(cluster, bucket, silent):
    bucket.put("clicks/a.txt", lines(0, 30))
    has_begun = multiprocessing.get_context("fork").Event()

    def freeze(_):
        has_begun.set()
        os.kill(os.getpid(), signal.SIGSTOP)

    def train(**options):
        with cluster.connect("w") as worker:
            files = paceline.FilePass("p", bucket / "clicks", 10, **options)
            return [id for _, batch in skipping(worker.steps(files)) for id in ids_of(batch)]

    with ThreadPoolExecutor() as pool, silence(bucket, lambda *_: silent == "bucket") as has_come:
        loop = pool.submit(train, transform=freeze)
        assert (has_come if silent == "bucket" else has_begun).wait(60)
        with cluster.connect("stopper") as stopper:
            stopper.stop_job("pause")
            assert loop.result(SOON) == []
    with cluster.connect("w") as worker:
        worker.clear_stop()
        loop = worker.steps(paceline.FilePass("p", bucket / "clicks", 10))
        assert [id for _, batch in skipping(loop) for id in ids_of(batch)] == list(range(30))


@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_a_loop_times_out_on_a_stopped_process_and_goes_on_with_it(up, tmp_path, mode):
    cluster = up(patient=True, shards=1, replicas=1, mode=mode)
    write(tmp_path / "a.parquet", 0, 30)
    frozen, seen = multiprocessing.get_context("fork").Value("i", 0, lock=False), []

    def freeze_once(batch):
        if not frozen.value:
            frozen.value = os.getpid()
            os.kill(os.getpid(), signal.SIGSTOP)
        return ids_of(batch)

    with cluster.connect("w") as worker:
        files = paceline.FilePass("p", tmp_path / "a.parquet", 10, transform=freeze_once)
        loop = worker.steps(files, timeout=3)
        with pytest.raises(paceline.Unavailable, match="waiting for a process of transform="):
            next(loop)
        os.kill(frozen.value, signal.SIGCONT)
        for step, ids in loop:
            step.push()
            seen.extend(ids)
    assert seen == list(range(30))
