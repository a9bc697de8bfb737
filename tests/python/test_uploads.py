import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import paceline


def pieces(value, between=lambda: None):
    yield [0, 1], np.full((2, 1), value)
    between()
    yield [2, 3], np.full((2, 1), value)


def test_starting_rows_may_be_more_than_a_step_holds(up):
    cluster = up(shards=2, replicas=1, durability="memory", checkpoint_every=0)
    count, dim = 2**16 + 9, 4096
    rows = np.empty((count, dim), np.float32)
    rows[:] = np.arange(count)[:, None]
    with cluster.connect("w") as worker:
        worker.sparse("big", dim, values=(np.arange(count), rows))
    for keys in (np.arange(0, count, 31), np.arange(count - 20, count)):
        assert_array_equal(cluster.observe("big", keys), rows[keys])
    cluster.run("down", "--force")


def test_nobody_gets_a_table_until_its_first_loader_has_finished(up):
    cluster = up(mode="async")
    half_in, go_on = threading.Event(), threading.Event()

    def pause():
        half_in.set()
        go_on.wait()

    with cluster.connect("a") as a, cluster.connect("b") as b, ThreadPoolExecutor() as pool:
        loading = pool.submit(a.sparse, "t", 1, values=pieces(1, pause))
        half_in.wait()
        unused = pieces(2)
        try:
            for values in (None, ([0], [[2]]), unused):
                with pytest.raises(paceline.Unavailable, match="load"):
                    b.sparse("t", 1, values=values, timeout=0.5)
            with pytest.raises(paceline.Unavailable, match="load"):
                paceline.observe(cluster.job).read({"t": [0]}, timeout=0.5)
            assert b.tables() == {}
            cluster.kill_primary()
        finally:
            go_on.set()
        table = b.sparse("t", 1, values=unused)
        assert len(list(unused)) == 2
        assert_array_equal(b.begin().read({table: range(5)})[table].ravel(), [1, 1, 1, 1, 0])
        loading.result()


def test_a_stalled_loader_is_replaced_and_cannot_overwrite_trained_rows(up):
    cluster = up(mode="async")

    def train_meanwhile():
        with cluster.connect("b") as b:
            table = b.sparse("t", 1, values=pieces(2))
            b.begin().push({table: (range(4), np.full(4, 10))})

    with cluster.connect("a") as a:
        a.sparse("t", 1, values=pieces(1, train_meanwhile))
    assert_array_equal(cluster.observe("t", range(4)).ravel(), [12] * 4)


def test_a_load_that_failed_starts_again_and_not_from_a_used_iterator(up):
    cluster = up()
    with cluster.connect("w") as worker:
        bad = iter([([0], [[1]]), ([1], [[np.nan]]), ([2], [[1]])])
        with pytest.raises(ValueError, match="not finite"):
            worker.sparse("t", 1, values=bad)
        with pytest.raises(ValueError, match="partly used"):
            worker.sparse("t", 1, values=bad)
        worker.sparse("t", 1, values=pieces(3))
    assert_array_equal(cluster.observe("t", range(4)).ravel(), [3] * 4)


def test_assigning_follows_earlier_pushes_and_keeps_the_optimizers_state(up):
    cluster = up(mode="async")
    rule = paceline.Adagrad(1, age_aware=False)
    with cluster.connect("w") as worker:
        dense, sparse = worker.dense("d", 1, optimizer=rule), worker.sparse("s", 1, optimizer=rule)
        step = worker.begin()
        step.read({sparse: [8]}, cached=True)
        step.push({dense: [3], sparse: ([7], [[3]])})
        with pytest.raises(ValueError, match="not finite"):
            worker.assign({sparse: ([9], [[1]]), dense: [np.inf]})
        worker.assign({dense: [10], sparse: ([7, 8], [[10], [20]])})
        step = worker.begin()
        assert step.read({sparse: [8]}, cached=True)[sparse] == 20
        step.push({dense: [4], sparse: ([7], [[4]])})
    assert_allclose(cluster.observe("d"), [9.2])
    assert_allclose(cluster.observe("s", [7, 8, 9]).ravel(), [9.2, 20, 0])

    rows = np.random.default_rng(0).random((3_000_000, 1), np.float32)
    worker.assign({sparse: (np.arange(len(rows)), rows)})
    assert_array_equal(cluster.observe("s", np.arange(len(rows))), rows)


def test_a_load_that_starts_again_keeps_no_row_of_the_first_attempt(up):
    cluster = up()
    with cluster.connect("w") as worker:
        with pytest.raises(ValueError, match="not finite"):
            worker.sparse("t", 1, values=iter([([9], [[1]]), ([1], [[np.nan]])]))
        worker.sparse("t", 1, values=pieces(3))
    with paceline.observe(cluster.job).snapshot() as snapshot:
        assert_array_equal(snapshot.keys("t"), range(4))


def test_short_calls_that_are_repeated_replace_a_stalled_loader(up):
    cluster = up(shards=1, replicas=1, patient=True)

    def load_meanwhile():
        with cluster.connect("b") as b:
            for _ in range(30):
                with contextlib.suppress(paceline.Unavailable):
                    return b.sparse("t", 1, values=pieces(2), timeout=2)
            pytest.fail("it never took over")

    with cluster.connect("a") as a:
        a.sparse("t", 1, values=pieces(1, load_meanwhile))
    assert_array_equal(cluster.observe("t", range(4)).ravel(), [2] * 4)


def test_loaders_that_have_ended_do_not_lengthen_the_wait(up):
    """Each wait is 10 s. A third loader that was only slow would have 40 s."""
    cluster = up(shards=1, replicas=1)
    for _ in range(3):
        with pytest.raises(ZeroDivisionError), cluster.connect("a") as worker:
            worker.sparse("t", 1, values=pieces(1, lambda: 1 / 0))
    with cluster.connect("a") as worker:
        worker.sparse("t", 1, values=pieces(2), timeout=39)
    assert_array_equal(cluster.observe("t", range(4)).ravel(), [2] * 4)


def test_a_row_that_comes_again_counts_once_against_max_rows(up):
    def rows(*starts):
        return ((np.arange(it, it + 300)[::-1], np.full((300, 1), it)) for it in starts)

    cluster = up(shards=1, replicas=1)
    with cluster.connect("a") as worker:
        worker.sparse("t", 1, max_rows=1000, values=rows(600, 300, 300, 0, 600, 700))
        with pytest.raises(ValueError, match="room for 1000, and it gets at least 1001"):
            worker.sparse("u", 1, max_rows=1000, values=rows(600, 300, 300, 0, 701))
    expected = np.repeat([0, 300, 600, 700], [300, 300, 100, 300])
    assert_array_equal(cluster.observe("t", range(1000)).ravel(), expected)
