import contextlib
import mmap
import multiprocessing
import os
import re
import socket
import time
from pathlib import Path

import numpy as np
import pytest


@contextlib.contextmanager
def host_group(cluster, size):
    """An aggregator and its neighbour, with a table of ones."""
    with (
        cluster.connect("aggregator", host_group="host") as aggregator,
        cluster.connect("neighbour", host_group="host") as neighbour,
    ):
        for worker in (aggregator, neighbour):
            worker.dense("t", size, values=np.ones(size))
        yield aggregator, neighbour


@pytest.mark.parametrize("size", [100, 2_000_000])
def test_changing_a_read_changes_nobody_elses(up, size):
    with host_group(up(mode="async", shards=1), size) as workers:
        steps = [worker.begin() for worker in workers] * 2
        arrays = []
        for mark, step in enumerate(steps):
            arrays.append(step.read({"t": None})["t"])
            assert (arrays[-1] == 1).all()
            arrays[-1][::2] = 10 + mark
    for mark, array in enumerate(arrays):
        assert (array[::2] == 10 + mark).all()
        assert (array[1::2] == 1).all()


@pytest.mark.filterwarnings("ignore:.*multi-threaded.*fork:DeprecationWarning")
def test_a_forked_child_keeps_a_read_that_its_parent_has_let_go(up):
    size = 2_000_000
    context = multiprocessing.get_context("fork")
    trained = context.Event()
    with host_group(up(mode="async", shards=1), size) as (_, worker):
        kept = [worker.begin().read({"t": None})["t"]]

        def child():
            trained.wait()
            assert (kept[0] == 1).all()

        process = context.Process(target=child)
        process.start()
        kept.clear()
        for _ in range(10):
            step = worker.begin()
            step.read({"t": None})
            step.push({"t": np.ones(size)}).wait()
        trained.set()
        process.join()
    assert process.exitcode == 0


def open_files():
    """What each of this process's descriptors is open on."""
    files = {}
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files[link] = os.readlink(link)
    return files


def own_aggregator_socket():
    while True:
        mine = set(open_files().values())
        # It lists every process's sockets, whose names may hold any bytes, line ends too.
        table = Path("/proc/net/unix").read_bytes()
        for inode, name in re.findall(rb" (\d+) @(\S*aggregator0)\n", table):
            if f"socket:[{inode.decode()}]" in mine:
                return b"\0" + name
        time.sleep(0.01)


def test_a_process_without_the_secret_gets_no_memory(up):
    with (
        host_group(up(mode="async", shards=1), 100),
        socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link,
    ):
        link.settimeout(60)
        link.connect(own_aggregator_socket())
        for _ in ("challenge", "proof"):
            packet, files, _, _ = socket.recv_fds(link, 1000, 1)
            assert packet
            assert not files
            link.send(packet)  # Its own words prove nothing.
        assert socket.recv_fds(link, 1000, 1)[:2] == (b"", [])


def test_nobody_can_write_to_a_workers_memory_through_its_file(up):
    with host_group(up(mode="async", shards=1), 100):
        arenas = [link for link, file in open_files().items() if "memfd:paceline" in file]
        assert arenas
        for arena in arenas:
            with arena.open("r+b", buffering=0) as file:
                with pytest.raises(PermissionError):
                    mmap.mmap(file.fileno(), 4096)
                with pytest.raises(PermissionError):
                    file.write(b"x")
                with pytest.raises(PermissionError):
                    file.truncate(0)


@pytest.mark.filterwarnings("ignore:.*multi-threaded.*fork:DeprecationWarning")
def test_a_forked_child_holds_none_of_a_workers_sockets(up):
    def sockets():
        return {file for file in open_files().values() if file.startswith("socket:")}

    def child():
        assert not sockets() - before

    cluster, before = up(mode="async", shards=1), sockets()
    with host_group(cluster, 100) as workers:
        own_aggregator_socket()
        process = multiprocessing.get_context("fork").Process(target=child)
        process.start()
        process.join()
        for worker in workers:
            worker.begin().push({"t": np.ones(100)}).wait()
    assert process.exitcode == 0
    assert (cluster.observe("t") == 3).all()


SHORT_OF_MEMORY = """
import resource, sys, numpy as np, paceline
used = next(int(line.split()[1]) << 10 for line in open("/proc/self/status") if "VmData" in line)
resource.setrlimit(resource.RLIMIT_DATA, (used + (int(sys.argv[2]) << 20),) * 2)
try:
    with paceline.connect(host_group=sys.argv[1], timeout=60) as worker:
        worker.begin().read({worker.dense("t", 2_500_000): None})
    print("trained")
except (paceline.Error, MemoryError) as error:
    print(error)
"""


@pytest.mark.parametrize("group", ["", "host"])
def test_a_worker_short_of_threads_or_memory_trains_or_raises(up, group):
    cluster, outcomes = up(mode="async", shards=1), []
    for spare_mb in (4, 12, 20, 28, 40, 60, 140, 160, 1000):
        worker = cluster.python("-c", SHORT_OF_MEMORY, group, spare_mb)
        outcomes.append(worker.communicate()[0])
        assert worker.returncode == 0, spare_mb
    assert "cannot start a thread" in outcomes[0]
    assert outcomes[-1] == "trained\n"
