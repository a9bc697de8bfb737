import contextlib
import multiprocessing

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
