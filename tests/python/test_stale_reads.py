"""What a client keeps of rows and tables must not outlast what replaces them."""

from contextlib import suppress

import pytest

import paceline


def meet(*workers):
    """By polling, which pauses nobody."""
    waiting = list(workers)
    while waiting:
        for worker in list(waiting):
            with suppress(paceline.Unavailable):
                worker.barrier("meeting", 1, timeout=0)
                waiting.remove(worker)


@pytest.mark.parametrize("event", ["barrier", "pause"])
def test_cached_rows_end_with_their_epoch(up, event):
    cluster = up(patient=True, shards=1, replicas=1, mode="async")
    with cluster.connect("a") as a, cluster.connect("b") as b:
        for worker in (a, b):
            worker.sparse("t", 1)
            worker.barrier("meeting", 0)
        step = a.begin()
        step.read({"t": [1]}, cached=True)
        step.push().wait()
        if event == "barrier":
            b.assign({"t": ([1], [[7]])})
            meet(a, b)
        else:
            with a.paused():
                b.assign({"t": ([1], [[7]])})
                a.tables()
        assert a.begin().read({"t": [1]}, cached=True)["t"] == 7


@pytest.mark.parametrize(("mode", "bound"), [("lockstep", 0), ("bounded", 3), ("async", None)])
def test_served_reads_report_the_mode_of_their_clock(up, tmp_path, mode, bound):
    cluster = up(shards=1, replicas=1, mode=bound or mode)
    with cluster.connect("a") as worker:
        worker.dense("w", 1)
        worker.begin().push({"w": [1]}).wait()
    paceline.export(tmp_path / "model.safetensors", cluster.job)
    with paceline.follow(cluster.job) as follower:
        for model in (follower.wait(), paceline.load_export(tmp_path / "model.safetensors")):
            read = model.read({"w": None})
            assert (read.mode, read.bound) == (mode, bound)


def test_a_drop_counts_at_once_for_declarations_and_look_ups(up):
    cluster = up(patient=True, shards=1, replicas=1)
    with cluster.connect("a") as worker, paceline.observe(cluster.job) as observer:
        for value in range(1, 9):
            worker.dense("w", 1, values=[value])
            assert observer.read({"w": None})["w"] == value
            paceline.drop_table("w", cluster.job)
            if value % 2:
                with pytest.raises(ValueError, match="unknown table"):
                    observer.table("w")


def test_a_name_follows_its_new_table_and_leaves_the_old_ones_bits(up):
    cluster = up(patient=True, shards=1, replicas=1, mode="async")
    with cluster.connect("a") as a, cluster.connect("b") as b:
        a.set_bits(old := a.sparse("t", 4), 16)
        paceline.drop_table("t", cluster.job)
        b.dense("t", 1, values=[12345])
        a.tables()
        step = a.begin()
        assert step.read({"t": None})["t"] == 12345
        with pytest.raises(ValueError, match="another shape"):
            step.read({old: [1]})
