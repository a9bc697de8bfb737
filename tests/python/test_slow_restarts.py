"""A replica that takes long to read its disk says so, and keeps its slot."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np
import psutil
import pytest

import paceline

ROWS, AT_ONCE = 12_000_000, 1_000_000


def fill(cluster):
    with cluster.connect("filler") as worker:
        table = worker.sparse("counts", dim=1)
        for first, step in zip(range(0, ROWS, AT_ONCE), worker.steps(), strict=False):
            keys = np.arange(first, first + AT_ONCE)
            step.push({table: (keys, np.ones((AT_ONCE, 1), np.float32))}).wait()


@contextmanager
def starving(log):
    """The next process that writes to this log gets a thirtieth of the time, until it listens."""
    is_over, start = threading.Event(), log.stat().st_size

    def starve():
        pid = None
        while pid is None and not is_over.wait(0.005):
            pid = writer_of(log)
        with suppress(ProcessLookupError):
            while not is_over.is_set() and b"listening" not in log.read_bytes()[start:]:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.15)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.005)

    thread = threading.Thread(target=starve)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def writer_of(log):
    for process in psutil.process_iter():
        with suppress(psutil.Error, OSError):
            if os.readlink(f"/proc/{process.pid}/fd/2") == str(log):
                return process.pid
    return None


def test_a_loading_replica_shows_its_progress_and_keeps_its_slot(up):
    cluster = up(shards=1, spares=1, patient=True)
    cluster.run("set", "replace_timeout=4")
    fill(cluster)
    nodes = paceline.status(cluster.job)["nodes"]
    victim = next(it for it in nodes if it["shard"] == 0 and not it["leader"])
    log = next(cluster.job.rglob(f"{victim['name']}.log"))
    psutil.Process(victim["pid"]).kill()
    while writer_of(log):
        time.sleep(0.01)
    percents = []
    with starving(log):
        cluster.run("up")
        while (node := find(cluster, victim["name"]))["state"] != "ok":
            percents += [node["loaded_percent"]] if node["state"] == "loading" else []
    assert node["shard"] == 0
    assert "to replace" not in cluster.run("events")
    assert percents == sorted(percents)
    assert percents[0] < percents[-1]


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_a_loading_replica_stops_when_told_and_loses_nothing(up, durability):
    cluster = up(shards=1, replicas=1, durability=durability, checkpoint_every=0, patient=True)
    fill(cluster)
    cluster.run("down")
    log = next(cluster.job.rglob("shard0-a.log"))
    start = log.stat().st_size
    with ThreadPoolExecutor() as pool, starving(log):
        starting = pool.submit(cluster.run, "up")
        while b"loading" not in log.read_bytes()[start:]:
            time.sleep(0.05)
        while (node := find(cluster, "shard0-a"))["loaded_percent"] is None:
            assert not starting.done()
        os.kill(node["pid"], signal.SIGTERM)
        assert starting.exception()
    assert b"listening" not in log.read_bytes()[start:]
    node = find(cluster, "shard0-a")
    assert (node["state"], node["loaded_percent"]) == ("down", None)
    cluster.run("up")
    assert cluster.observe("counts", np.arange(0, ROWS, 999)).all()


def find(cluster, name):
    return next(it for it in paceline.status(cluster.job)["nodes"] if it["name"] == name)
