import gc
import weakref

import numpy as np
import pytest
from numpy.testing import assert_array_equal

SIZE = 4_000_001  # More than the sockets hold, so a push returns before it is sent.


def ramp():
    return np.arange(SIZE, dtype=np.float32)


def test_by_default_the_caller_may_change_a_pushed_array(up):
    cluster = up()
    with cluster.connect("w") as worker:
        gradient = ramp()
        worker.begin().push({worker.dense("t", SIZE): gradient})
        gradient[:] = np.nan
    assert_array_equal(cluster.observe("t"), ramp())


def test_an_unaligned_array_is_copied(up):
    cluster = up()
    gradient = np.frombuffer(b"x" + ramp().tobytes(), np.float32, offset=1)
    with cluster.connect("w") as worker:
        worker.begin().push({worker.dense("t", SIZE): gradient}, copy=False)
    assert_array_equal(cluster.observe("t"), ramp())


def test_only_arrays_of_an_accepted_push_are_given_away(up):
    cluster = up()
    with cluster.connect("w") as worker:
        gradient, rows = np.float32([1, np.nan]), np.float32([[3, 4]])
        updates = {worker.dense("t", 2): gradient, worker.sparse("rows", 2): ([7], rows)}
        step = worker.begin()
        with pytest.raises(ValueError, match="not finite"):
            step.push(updates, copy=False)
        gradient[1] = 2
        step.push(updates, copy=False)
        for array in gradient, rows:
            with pytest.raises(ValueError, match="read-only"):
                array[:] = 0
    assert_array_equal(cluster.observe("t"), [1, 2])
    assert_array_equal(cluster.observe("rows", [7]), [[3, 4]])


def test_an_array_lives_until_its_step_is_saved_through_a_failover(up):
    cluster = up(mode="lockstep", shards=1, min_workers=2)
    with cluster.connect("w") as worker, cluster.connect("slow") as slow:
        table, gradient = worker.dense("t", SIZE), ramp()
        watched = weakref.ref(gradient)
        worker.begin().push({table: gradient}, copy=False)
        del gradient
        cluster.connect("passer-by").close()  # Closing frees what has been returned.
        gc.collect()
        assert watched() is not None
        cluster.kill_primary()
        slow.begin().push()
    assert watched() is None
    assert_array_equal(cluster.observe("t"), ramp())


@pytest.mark.parametrize("host_group", ["", "h"])
def test_arrays_do_not_pile_up(up, host_group):
    cluster = up()
    watched = []
    with cluster.connect("w", host_group=host_group) as worker:
        table = worker.dense("t", 100_000)
        for _ in range(30):
            gradient = np.ones(table.size, np.float32)
            watched.append(weakref.ref(gradient))
            worker.begin().push({table: gradient}, copy=False).wait()
        assert not any(array() is not None for array in watched[:20])
    assert (cluster.observe("t") == 30).all()


@pytest.mark.parametrize("ending", ["", "del worker; gc.collect()"])
def test_a_script_may_end_while_its_array_is_in_use(up, ending):
    cluster = up()
    script = f"""
import gc, numpy, paceline
worker = paceline.connect(name="w")
table = worker.dense("t", {SIZE})
worker.begin().push({{table: numpy.arange({SIZE}, dtype="float32")}}, copy=False)
{ending}
"""
    with cluster.python("-c", script) as process:
        assert process.wait() == 0
    assert_array_equal(cluster.observe("t"), ramp())


@pytest.mark.parametrize("host_group", ["", "h"])
def test_allocated_rows_in_order_are_lent_and_read_back(up, host_group):
    cluster = up(mode="lockstep", shards=3, min_workers=2)
    with (
        cluster.connect("w", host_group=host_group) as worker,
        cluster.connect("slow", host_group=host_group) as slow,
    ):
        table, keys = worker.sparse("t", 5), np.arange(100_000)
        keys = keys[worker.order(table, keys)]
        assert_array_equal(np.sort(keys), np.arange(100_000))
        expected = np.repeat(keys[:, None], 5, axis=1)
        rows = worker.allocate(expected.shape)
        rows[:] = expected
        watched = weakref.ref(rows)
        ticket = worker.begin().push({table: (keys, rows)}, copy=False)
        del rows
        cluster.connect("passer-by").close()
        assert watched() is not None  # A copied array would have been freed.
        slow.begin().push()
        ticket.wait()
        step = worker.begin()
        for cached in (False, True, True, False):
            read = step.read({table: keys}, cached=cached)[table]
            assert_array_equal(read, expected)
            read[:] = -1


def test_allocated_memory_outlives_its_worker(up):
    with up().connect("w", host_group="h") as worker:
        tail = worker.allocate(SIZE)[-3:]
    del worker
    gc.collect()
    tail[:] = 7
    assert_array_equal(tail, [7, 7, 7])


def test_order_and_allocate_take_nothing_and_refuse_nonsense(up):
    with up().connect("w") as worker:
        assert worker.order(worker.sparse("rows", 2), []).shape == (0,)
        assert worker.allocate((0, 2)).shape == (0, 2)
        with pytest.raises(ValueError, match="dense"):
            worker.order(worker.dense("t", 2), [1])
        for shape in (-1, (-2, -2), 2**40, (2**40, 2**40)):
            with pytest.raises(ValueError, match=r"integer|limit"):
                worker.allocate(shape)
