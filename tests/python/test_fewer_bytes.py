import numpy as np
import pytest


def test_a_host_groups_arrays_are_each_workers_own(up):
    cluster = up(mode="async")
    with cluster.connect("a", host_group="h") as a, cluster.connect("b", host_group="h") as b:
        for worker in (a, b):
            worker.dense("weights", 100_000, values=np.ones(100_000))
        for worker in (a, b) * 3:
            weights = worker.begin().read({"weights": None})["weights"]
            assert (weights == 1).all()
            weights += 1


def test_bf16_rounds_a_workers_reads_but_not_the_table(up):
    cluster = up()
    with cluster.connect("a") as worker:
        worker.dense("weights", 2, values=[1001, 3], bf16=True)
        assert worker.begin().read({"weights": None})["weights"].tolist() == [1000, 3]
    assert cluster.observe("weights").tolist() == [1001, 3]


def test_bits_are_each_workers_own_choice(up):
    cluster = up(mode="async")
    with cluster.connect("a") as coarse, cluster.connect("b") as exact:
        coarse.sparse("rows", 3)
        coarse.set_bits("rows", 8)
        exact.begin().push({"rows": ([1], [[127, 2.25, 0]])}).wait()
        coarse.begin().push({"rows": ([2], [[127, 2**-20, 0]])}).wait()
        exact.begin().push().wait()
        rounded, whole = (it.begin().read({"rows": [1, 2]}) for it in (coarse, exact))
        assert (rounded.rounded, rounded["rows"].tolist()) == (True, [[127, 2, 0], [127, 0, 0]])
        assert (whole.rounded, whole["rows"].tolist()) == (False, [[127, 2.25, 0], [127, 0, 0]])
        with pytest.raises(ValueError, match="bits must be 2, 4, 8, 16, 32"):
            coarse.set_bits("rows", 5)
