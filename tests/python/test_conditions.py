"""Conditional assignments, on real servers. tests/ledger has the conditions one by one."""

import numpy as np
import pytest

import paceline
from paceline import _seats
from paceline._conditions import Condition, Conflict, assign_if

SIZE = 2**19 + 777  # Several pages on each shard.


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"optimizer": paceline.Adam(lr=0.1), "average": 0.9},
        {"optimizer": paceline.Shampoo(lr=0.1), "shape": (5, SIZE // 5)},
    ],
)
def test_differences_are_added_beside_values_that_are_assigned(options):
    draw = np.random.default_rng(0)
    with paceline.local_cluster(2, spares=0) as job, paceline.connect(job) as worker:
        worker.dense("tower", SIZE, init=paceline.Normal(1), **options)
        worker.sparse("rows", 2, init=paceline.Normal(1), optimizer=paceline.SGD(lr=1))
        worker.dense("other", 1, values=[5])
        worker.begin().push({"rows": ([1], [[1, 2]])}).wait()
        queries = {"tower": None, "rows": [1, 2], "other": None}
        before = paceline.observe(job).read(queries)
        tower, rows = draw.random(SIZE, np.float32), draw.random((2, 2), np.float32)
        atoms = [("tower", tower), ("rows", ([1, 2], rows)), ("other", [7])]
        stale = Condition(since=0, untrained=True)
        assert assign_if(worker, atoms, stale).conflict == Conflict.TRAINED
        assert not assign_if(worker, atoms, Condition(since=0, added=["tower", "rows"])).conflict
        after = paceline.observe(job).read(queries)
    expected = {"tower": before["tower"] + tower, "rows": before["rows"] + rows, "other": [7]}
    np.testing.assert_equal(dict(after), expected)


def test_a_table_that_a_rollback_has_removed_is_a_conflict_and_no_bad_input(tmp_path):
    with paceline.local_cluster(replicas=1, spares=0) as job, paceline.connect(job) as worker:
        paceline.checkpoint(tmp_path / "empty", job)
        worker.dense("tower", 1)
        with pytest.raises(ValueError, match="not finite"):
            assign_if(worker, [("tower", [np.nan])], Condition(since=0))
        paceline.restore(tmp_path / "empty", job, replace=True)
        assigned = assign_if(worker, [("tower", [1])], Condition(since=0))
        assert assigned.conflict == Conflict.ROLLED_BACK


def test_only_a_step_breaks_the_condition_that_none_has_come():
    with paceline.local_cluster(replicas=1, spares=0) as job, paceline.connect(job) as worker:
        worker.dense("tower", 1)
        condition = Condition(since=0, no_step_since=paceline.observe(job).read({}).version)
        worker.assign({"tower": [1]})
        assert not assign_if(worker, [("tower", [2])], condition).conflict
        worker.begin().push({"tower": [1]})
        assert assign_if(worker, [("tower", [9])], condition).conflict == Conflict.TRAINED
        assert paceline.observe(job).read({"tower": None})["tower"] == [3]


def test_a_worker_knows_min_workers():
    with paceline.local_cluster(replicas=1, min_workers=3) as job, paceline.connect(job) as worker:
        assert worker.min_workers == 3


@pytest.mark.parametrize("mode", ["lockstep", 2])
def test_an_assignment_can_drop_the_steps_that_others_have_begun(mode):
    with (
        paceline.local_cluster(replicas=1, spares=0, mode=mode) as job,
        paceline.connect(job) as first,
        paceline.connect(job) as other,
    ):
        first.dense("tower", 1)
        stale = other.begin()
        other.dense("tower", 1)
        condition = Condition(since=0, untrained=True, drops_steps=True)
        assigned = assign_if(first, [("tower", [10])], condition)
        assert (assigned.conflict, assigned.stepped_at) == (Conflict.NONE, 0)
        with pytest.raises(paceline.StepDropped, match="starting weights"):
            stale.push({"tower": [100]}).wait()
        tickets = [worker.begin().push({"tower": [1]}) for worker in (first, other)]
        for ticket in tickets:
            ticket.wait()
        assert paceline.observe(job).read({"tower": None})["tower"] == [12]
        assert assign_if(first, [], condition).stepped_at > assigned.version
        assert other.rolled_back_at == 0


def test_a_worker_is_connected_until_it_is_closed_or_replaced():
    with paceline.local_cluster(replicas=1, spares=0) as job, paceline.connect(job) as asker:
        replaced = paceline.connect(job, "rank0")
        with replaced.paused():
            assert asker._is_connected(replaced._session)
        with paceline.connect(job, "rank0") as successor:
            assert not asker._is_connected(replaced._session)
            assert asker._is_connected(session := successor._session)
        assert not asker._is_connected(session)
        with pytest.raises(paceline.Replaced):
            replaced.close()


def test_the_adapters_barrier_does_not_take_a_worker_off_the_scripts():
    with (
        paceline.local_cluster(replicas=1, spares=0) as job,
        paceline.connect(job) as first,
        paceline.connect(job) as other,
    ):
        other.barrier("script", 0)
        other.barrier("paceline.loops", 1)
        first.barrier("paceline.loops", 1)
        with pytest.raises(paceline.Unavailable):
            first.barrier("script", 1, timeout=1)
        other.barrier("script", 1)
        with pytest.raises(paceline.Unavailable):
            first.barrier("paceline.loops", 2, timeout=1)
        _seats.leave(other, "paceline.loops")
        first.barrier("paceline.loops", 2)
