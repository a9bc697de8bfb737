"""`clamp` and `max_norm` on real processes."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal, assert_equal
from torch_support import lockstep_job, lone_worker  # noqa: F401

import paceline

KEYS = np.arange(50)
EVERYTHING = {"rows": KEYS, "tower": None}


def inside(rows, low=-0.5, high=None, max_norm=1):
    rows = np.clip(rows, low, high)
    return rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True) / max_norm, 1)


def test_updates_and_assignments_end_within_them_in_every_copy(job, worker, up, tmp_path):
    random = np.random.default_rng(0)
    start = random.normal(size=(50, 7))
    options = {"optimizer": paceline.SGD(0.5), "clamp": (-0.5, None), "max_norm": 1}
    worker.sparse("rows", 7, values=(KEYS, start), **options)
    worker.dense("tower", 350, shape=(50, 7), values=start, **options)
    assert (worker.tables()["tower"].clamp, worker.tables()["rows"].max_norm) == ((-0.5, None), 1)
    expected = inside(start)
    with paceline.follow(job) as follower:
        for assigns in (False, True, False):
            values = random.normal(size=(50, 7))
            updates = {"rows": (KEYS, values), "tower": values}
            worker.assign(updates) if assigns else worker.begin().push(updates).wait(60)
            expected = inside(values if assigns else expected - 0.5 * values)
            read = dict(paceline.observe(job).read(EVERYTHING))
            assert_allclose(read["rows"], expected, atol=1e-6)
            assert_array_equal(read["tower"], read["rows"].ravel())
        assert_equal(dict(follower.wait(timeout=60).read(EVERYTHING)), read)
    paceline.export(tmp_path / "export", job)
    assert_equal(dict(paceline.load_export(tmp_path / "export").read(EVERYTHING)), read)
    paceline.checkpoint(tmp_path / "saved", job)
    other = up(shards=3, replicas=1, spares=0)
    paceline.restore(tmp_path / "saved", other.job)
    assert_equal(dict(paceline.observe(other.job).read(EVERYTHING)), read)


def test_a_workers_cache_does_not_add_past_a_clamp(shared_cluster):
    with shared_cluster.connect("adder") as worker:
        worker.sparse("capped", 1, clamp=(0, 2))
        for _ in range(4):
            step = worker.begin()
            assert step.read({"capped": [1]})["capped"] <= 2
            step.push({"capped": ([1], [1.5])}).wait(60)


def test_they_can_be_set_on_a_trained_table_and_taken_off(job, worker):
    def declare():
        worker.sparse("rows", 2, values=([1], [[3, -4]]))
        worker.dense("tower", 2, values=[3, -4])

    declare()
    with paceline.follow(job) as follower:
        paceline.set_table("rows", job, max_norm=1)
        paceline.set_table("tower", job, clamp=(None, 1))
        read = follower.wait(timeout=60).read({"rows": [1], "tower": None})
    assert_allclose(read["rows"], [[0.6, -0.8]], atol=1e-6)
    assert_array_equal(read["tower"], [1, -4])
    declare()  # A script that is restarted has its old options.
    assert [it["clamp"] for it in paceline.list_tables(job)] == [None, [None, 1]]
    with pytest.raises(ValueError, match="paceline table set"):
        worker.sparse("rows", 2, max_norm=2)
    paceline.set_table("tower", job, clamp=None)
    worker.assign({"tower": [5, 5]})
    assert_array_equal(paceline.observe(job).read({"tower": None})["tower"], 5)
    worker.dense("matrix", 4, shape=(2, 2))
    with pytest.raises(ValueError, match="dealt to the shards anew"):
        paceline.set_table("matrix", job, max_norm=1)


def test_what_cannot_hold_is_refused_with_what_to_write(worker):
    for options, advice in [
        ({"clamp": (1, 0)}, "low end first"),
        ({"clamp": (float("nan"), 0)}, "clamp"),
        ({"clamp": 1}, r"\(low, high\)"),
        ({"clamp": (1, 2)}, r"Constant\(1\)"),
        ({"clamp": (1, 2), "max_norm": 9}, "must hold 0"),
        ({"clamp": (0.3001, 0.3002), "store_bf16": True}, "16 bits"),
        ({"max_norm": 0}, "positive"),
        ({"max_norm": float("inf")}, "finite"),
        ({"max_norm": 1, "init": paceline.Normal(1)}, r"Uniform\(-0.5, 0.5\)"),
    ]:
        with pytest.raises(ValueError, match=advice):
            worker.sparse("rows", 4, **options)
    with pytest.raises(ValueError, match=r"\(1, 4\)"):
        worker.dense("tower", 4, max_norm=1)
    with pytest.raises(ValueError, match="block=2 cuts its rows"):
        worker.dense("tower", 8, shape=(2, 4), max_norm=1, optimizer=paceline.Shampoo(block=2))
    assert not worker.tables()
    worker.sparse("rows", 4, max_norm=1, init=paceline.Uniform(-0.5, 0.5))


@pytest.mark.parametrize("bits", [2, 4, 8, 16])
def test_a_rounded_read_stays_within_them(worker, bits):
    start = np.random.default_rng(0).normal(size=(50, 64))
    options = {"optimizer": paceline.SGD(0.5), "clamp": (0, 0.2999), "max_norm": 0.999}
    worker.sparse("rows", 64, values=(KEYS, start), **options)
    worker.dense("tower", start.size, shape=start.shape, values=start, **options)
    exact = dict(paceline.observe(worker.job).read(EVERYTHING))
    for name in EVERYTHING:
        worker.set_bits(name, bits)
    for name, values in worker.begin().read(EVERYTHING).items():
        assert 0 < np.linalg.norm(values - exact[name]) < 0.5 * np.linalg.norm(exact[name])
        rows = values.reshape(start.shape).astype(np.float64)
        assert rows.min() >= 0
        assert rows.max() <= np.float32(0.2999)
        assert np.linalg.norm(rows, axis=1).max() <= 0.999


def test_rows_in_16_bits_go_on_turning_at_their_max_norm(worker):
    random = np.random.default_rng(0)
    start, goal = (inside(10 * random.normal(size=(50, 32)), low=None, high=np.inf) for _ in "ab")
    options = {"optimizer": paceline.SGD(0.004), "store_bf16": True, "max_norm": 1}
    worker.sparse("rows", 32, values=(KEYS, start), **options)
    for step in range(1500):
        ticket = worker.begin().push({"rows": (KEYS, -goal)}, examples=1)
        if step % 100 == 99:
            ticket.wait(60)
            rows = paceline.observe(worker.job).read({"rows": KEYS})["rows"].astype(np.float64)
            assert np.linalg.norm(rows, axis=1).max() <= 1
    assert np.linalg.norm(rows - goal, axis=1).mean() < 0.06


def test_rows_in_16_bits_stand_still_at_their_max_norm_at_rate_zero(worker):
    start = np.random.default_rng(0).normal(size=(50, 16))
    options = {"optimizer": paceline.SGD(0.1), "store_bf16": True, "max_norm": 1}
    worker.sparse("rows", 16, values=(KEYS, start), **options)
    before = paceline.observe(worker.job).read({"rows": KEYS})["rows"]
    worker.begin().push({"rows": (KEYS, start)}, examples=1, lr_scale=0).wait(60)
    assert_array_equal(paceline.observe(worker.job).read({"rows": KEYS})["rows"], before)
