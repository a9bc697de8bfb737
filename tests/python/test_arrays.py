import gc

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import paceline


def test_reads_report_their_mode_and_keep_the_keys_order_and_shape(up):
    cluster = up()
    with cluster.connect("w") as worker:
        ads, tower = worker.sparse("ads", dim=2), worker.dense("tower", size=3)
        rows = np.array([[1, 2], [3, 4], [10, 20]], np.float64)
        worker.begin().push({ads: ([5, 6, 5], rows), tower: [1, 2, 3]}).wait()
        step = worker.begin()
        read = step.read({ads: np.array([[6, 5], [5, 7]], np.uint8), tower: None})
    assert (step.clock, step.mode, step.bound) == (1, "bounded", 3)
    assert (read.clock, read.mode, read.bound) == (1, "bounded", 3)
    assert_array_equal(read[ads], [[[3, 4], [11, 22]], [[11, 22], [0, 0]]])
    assert_array_equal(read["tower"], [1, 2, 3])

    cluster.run("mode", "async")
    observed = paceline.observe(cluster.job).read({"ads": [], "tower": None})
    assert (observed.mode, observed.bound) == ("async", None)
    assert observed.version > read.version
    assert observed["ads"].shape == (0, 2)


def test_values_must_be_laid_out_as_their_keys(up):
    with up().connect("w") as worker:
        table, keys = worker.sparse("t", dim=4), np.arange(6).reshape(2, 3)
        for shape in (2, 3, 4), (6, 4), (2, 3, 1, 4):
            worker.begin().push({table: (keys, np.ones(shape))})
            worker.begin().push({table: (keys.ravel(), np.ones(shape))})
        with pytest.raises(ValueError, match=r"shape \(2, 3, 4\)"):
            worker.begin().push({table: (keys, np.ones((3, 2, 4)))})


def test_a_negative_id_is_the_same_64_bits(up):
    cluster = up()
    keys = [0, 2**32 + 2, 2**63, 2**64 - 1, -2]
    with cluster.connect("w") as worker:
        worker.begin().push({worker.sparse("t", dim=1): (keys, [1, 2, 3, 4, 5])})
    signed = np.array([0, 2**32 + 2, -(2**63), -1, -2, 2], np.int64)
    assert_array_equal(cluster.observe("t", signed).ravel(), [1, 2, 3, 4, 5, 0])
    assert_array_equal(cluster.observe("t", np.array([-1], np.int32)), [[4]])
    assert_array_equal(cluster.observe("t", signed[::-2]).ravel(), [0, 4, 2])


def test_a_push_is_copied_and_a_read_outlives_its_worker(up):
    with up().connect("w") as worker:
        table = worker.dense("t", size=100_000)
        values = np.ones(table.size, np.float32)
        ticket = worker.begin().push({table: values})
        values[:] = np.nan
        ticket.wait()
        step = worker.begin()
        view = step.read({table: None})[table][10:]
        gc.collect()
        step.read({table: None})[table][:] = 7
    del worker, step, ticket
    assert (view == 1).all()


def test_a_bad_push_applies_nothing_and_leaves_the_step_open(up):
    cluster = up()
    with cluster.connect("w") as worker:
        rows, good = worker.sparse("rows", dim=2), worker.dense("good", size=1)
        step = worker.begin()
        for updates, options, message in [
            ({rows: ([1], [[1, 2, 3]])}, {}, "width 2"),
            ({rows: ([1, 2, 3], np.ones((2, 3)))}, {}, "width 2"),
            ({rows: ([1, 2], [[1, 2]])}, {}, "rows"),
            ({rows: ([1], [[1, np.nan]])}, {}, "rows"),
            ({rows: ([1], [[1, 1e300]])}, {}, "rows"),
            ({rows: ([1.5], [[1, 2]])}, {}, "integers"),
            ({rows: ([2**64], [[1, 2]])}, {}, "integers"),
            ({rows: ([1], [["a", "b"]])}, {}, "real numbers"),
            ({rows: np.ones((2, 2))}, {}, "pair"),
            ({"nowhere": [1]}, {}, "nowhere"),
            ({}, {"examples": -1}, "examples"),
            ({}, {"cursor": 5}, "cursor"),
            ({}, {"cursor": bytes(10**6)}, "cursor"),
        ]:
            with pytest.raises(ValueError, match=message):
                step.push({good: [1], **updates}, **options)
        for queries in [{rows: None}, {good: [1]}, {"nowhere": None}, [rows]]:
            with pytest.raises(ValueError, match="table"):
                step.read(queries)
        step.push({good: [1]})
    assert_array_equal(cluster.observe("good"), [1])
    assert_array_equal(cluster.observe("rows", [1]), [[0, 0]])


def test_declarations(up):
    cluster = up()
    with cluster.connect("w") as worker:
        ads = worker.sparse("ads", dim=16, init=paceline.Normal(0.01))
        assert worker.sparse("ads", dim=16, init=paceline.Normal(0.01)) == ads
        with pytest.raises(ValueError, match=r"16.*32|32.*16"):
            worker.sparse("ads", dim=32, init=paceline.Normal(0.01))
        with pytest.raises(ValueError, match="dim"):
            worker.sparse("wrapped", dim=2**32 + 1)
        with pytest.raises(ValueError, match="lr"):
            worker.dense("uphill", size=1, optimizer=paceline.SGD(lr=-1))
        worker.sparse("given", dim=1, init=paceline.Uniform(2, 3), values=([1], [[9]]))
    assert cluster.observe("ads", np.arange(1000)).std() == pytest.approx(0.01, rel=0.05)
    given, drawn = cluster.observe("given", [1, 2]).ravel()
    assert given == 9
    assert 2 <= drawn <= 3


def test_each_optimizer_gets_its_options(up):
    cluster = up()
    # After one push of [3, 4] onto [1, 1].
    gradient = np.array([3.0, 4.0])
    expected = {
        paceline.SGD(0.5, weight_decay=1, clip=3.5, age_aware=False): [-1, -1.25],
        paceline.Adagrad(2, eps=1, initial_accumulator_value=9): 1
        - 2 * gradient / (np.sqrt(9 + gradient**2) + 1),
        paceline.RowWiseAdagrad(1): 1 - gradient / np.sqrt(12.5),
        paceline.Adam(0.1, betas=(0.5, 0.75), eps=1): 1 - 0.1 * gradient / (gradient + 2),
        paceline.FTRL(1, beta=0, l1=100): [0, 0],
    }
    with cluster.connect("w") as worker:
        tables = [
            worker.sparse(
                type(optimizer).__name__, 2, optimizer=optimizer, init=paceline.Constant(1)
            )
            for optimizer in expected
        ]
        worker.begin().push({table: ([0], [gradient]) for table in tables})
    for table, weights in zip(tables, expected.values(), strict=True):
        assert_allclose(cluster.observe(table.name, [0])[0], weights, atol=1e-6, err_msg=table.name)
