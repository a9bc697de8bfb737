import contextlib
import datetime
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal
from skips import skip_all

import paceline


def run(cluster, shared):
    with paceline.connect(cluster.job) as worker:
        return [item for items in skip_all(worker.steps(shared, timeout=60)) for item in items]


def test_a_fingerprint_tells_a_late_worker_from_new_data(up, capfd):
    cluster = up()
    monday, tuesday = (paceline.fingerprint(np.arange(10) + day) for day in range(2))
    assert len(run(cluster, paceline.Pass("epoch0", 10, 4, fingerprint=monday))) == 10
    assert run(cluster, paceline.Pass("epoch0", 10, 4, fingerprint=monday)) == []
    assert "finished" not in capfd.readouterr().err
    with pytest.raises(ValueError, match="epoch0"):
        run(cluster, paceline.Pass("epoch0", 10, 4, fingerprint=tuesday))


def test_with_no_fingerprint_a_pass_that_ended_before_the_worker_came_is_refused(up, tmp_path):
    cluster, day = up(), paceline.Pass("day", 10, 4)
    with cluster.connect("slow") as slow:
        with slow.paused():
            assert len(run(cluster, day)) == 10
        assert not list(slow.steps(day))
    with cluster.connect("next") as worker:
        with pytest.raises(ValueError, match=r"'day' was finished before.*fingerprint="):
            list(worker.steps(day))
        assert batches_in(worker, "next day") == 3
        worker._skips_finished_passes = True
        assert not list(worker.steps(day))

    # A new job's versions start again, so they cannot tell what came first.
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    with paceline.local_cluster(shards=1, replicas=1) as job:
        paceline.restore(tmp_path / "saved", job)
        with paceline.connect(job) as worker, pytest.raises(ValueError, match="finished before"):
            batches_in(worker, "day")


def test_a_pass_that_was_stored_without_a_fingerprint_keeps_the_first_and_says_when(up, capfd):
    cluster = up()
    before = datetime.datetime.now(datetime.timezone.utc).replace(microsecond=0)
    run(cluster, paceline.Pass("epoch0", 10, 4))
    assert "finished" not in capfd.readouterr().err
    assert run(cluster, paceline.Pass("epoch0", 10, 4, fingerprint="monday")) == []
    with pytest.raises(ValueError, match="other data"):
        run(cluster, paceline.Pass("epoch0", 10, 4, fingerprint="tuesday"))
    when = capfd.readouterr().err.split("pass 'epoch0' was finished earlier, at ")[1][:19]
    after = datetime.datetime.now(datetime.timezone.utc)
    assert before <= datetime.datetime.fromisoformat(when + "+00:00") <= after


def test_a_worker_that_repeats_its_own_pass_is_told(up, capfd):
    with up().connect("w") as worker:
        for expected in (3, 0):
            assert (
                len(skip_all(worker.steps(paceline.Pass("p", 10, 4, fingerprint="d")))) == expected
            )
    assert capfd.readouterr().err.count("finished earlier") == 1


def batches_in(worker, name):
    return len(skip_all(worker.steps(paceline.Pass(name, 10, 4))))


def test_a_second_epoch_under_one_name_is_refused(up):
    with up().connect("w") as worker:
        loop = worker.steps(paceline.Pass("train", 10, 4))
        assert [len(skip_all(loop)), len(skip_all(loop)), batches_in(worker, "validate")] == [
            3,
            0,
            3,
        ]
        with pytest.raises(ValueError, match="'train' already"):
            batches_in(worker, "train")


def leaving_a_loop(worker, _):
    next(worker.steps(paceline.Pass("second", 10, 4)))


def failing_to_validate(worker, _):
    with contextlib.suppress(MemoryError), worker.paused():
        raise MemoryError


def failing_a_call(worker, _):
    with pytest.raises(paceline.Error):
        worker.table("missing")


def stopping(worker, _):
    worker.stop_job("early")
    worker.clear_stop()


def rolling_back(worker, folder):
    paceline.checkpoint(folder / "saved", worker.job)
    paceline.restore(folder / "saved", worker.job, replace=True)
    while not worker.rolled_back_at:
        worker.begin()


@pytest.mark.parametrize(
    "upset", [leaving_a_loop, failing_to_validate, failing_a_call, stopping, rolling_back]
)
def test_a_script_may_begin_again_after(up, tmp_path, upset):
    with up().connect("w") as worker:
        assert batches_in(worker, "first") == 3
        upset(worker, tmp_path)
        assert [batches_in(worker, "first"), batches_in(worker, "second")] == [0, 3]


def test_a_worker_that_steps_between_a_passs_batches_is_not_late_for_it(up, capfd):
    with up().connect("w") as worker:
        for step, _ in worker.steps(paceline.Pass("p", 10, 4)):
            step.push()
            for _ in range(2):
                worker.begin().push().wait()
        assert not worker.came_late
        assert "finished earlier" not in capfd.readouterr().err
        assert not list(worker.steps(paceline.Pass("p", 10, 4, fingerprint="d")))
        assert worker.came_late


def test_a_fingerprint_covers_values_shapes_and_files(tmp_path):
    file = tmp_path / "data"
    marks = set()
    for text in ("ab", "ac"):
        file.write_text(text)
        marks.add(paceline.fingerprint(file))
    grid = np.arange(6).reshape(2, 3)
    marks |= {paceline.fingerprint(array) for array in (grid, grid + 1, grid.ravel(), grid.T, 3)}
    marks |= {paceline.fingerprint(grid, grid), paceline.fingerprint(["a", "b"])}
    assert len(marks) == 9
    assert paceline.fingerprint(grid.T) == paceline.fingerprint(grid.T.copy())
    with pytest.raises(ValueError, match="Path"):
        paceline.fingerprint(str(file))


def test_a_seed_gives_one_order_whatever_the_batch_and_across_a_restart(up):
    cluster = up()
    order = run(cluster, paceline.Pass("a", 500, 64, shuffle=0))
    assert order != sorted(order) == list(range(500))
    assert run(cluster, paceline.Pass("b", 500, 64, shuffle=1)) != order

    shared = paceline.Pass("c", 500, 30, shuffle=0, fingerprint="items")
    with cluster.connect("first") as worker:
        step, head = next(worker.steps(shared))
        step.push()
    with pytest.raises(ValueError, match="shuffle"):
        run(cluster, paceline.Pass("c", 500, 30))
    assert [*head, *run(cluster, shared)] == order


def accumulate(worker, source, batches_per_step):
    """Counts each item, and returns how many each step had."""
    sizes = []
    table = worker.sparse("seen", dim=1)
    loop = worker.steps(source, timeout=60)
    for step, batch in loop:
        items = list(batch)
        with contextlib.suppress(StopIteration):
            for _ in range(batches_per_step - 1):
                items.extend(loop.extend())
        step.push({table: (items, np.ones(len(items)))})
        sizes.append(len(items))
    return sizes


@pytest.mark.parametrize("mode", ["lockstep", 3])
def test_a_step_can_take_more_batches(up, mode):
    cluster = up(mode=mode)
    with cluster.connect("w") as worker:
        assert accumulate(worker, np.arange(14).reshape(7, 2), 3) == [6, 6, 2]
        assert accumulate(worker, paceline.Pass("p", 14, 2), 3) == [6, 6, 2]
        loop = worker.steps(range(2))
        next(loop)[0].push()
        with pytest.raises(ValueError, match="not pushed yet"):
            loop.extend()
    assert_array_equal(cluster.observe("seen", range(14)), np.full((14, 1), 2))


@pytest.mark.parametrize("mode", ["lockstep", 3])
def test_workers_that_accumulate_share_a_shuffled_pass_exactly(up, mode):
    cluster = up(mode=mode, min_workers=3, patient=True)

    def train(batches_per_step):
        with cluster.connect(f"w{batches_per_step}") as worker:
            accumulate(
                worker,
                paceline.Pass("p", 1001, 8, shuffle=5, fingerprint="items"),
                batches_per_step,
            )

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(train, (1, 3, 5)))
    assert_array_equal(cluster.observe("seen", range(1002)).ravel(), [1] * 1001 + [0])


KILLED = """
import os, sys, paceline
step, _ = next(loop := paceline.connect(sys.argv[1]).steps(paceline.Pass("day", 10, 1)))
step.push().wait()
os.kill(os.getpid(), 9)
"""


@pytest.mark.parametrize("has_survivor", [False, True])
def test_only_a_live_worker_vouches_for_a_pass_with_no_fingerprint(has_survivor):
    day = paceline.Pass("day", 10, 1)
    with paceline.local_cluster(1, replicas=1, mode="async") as job, paceline.connect(job) as other:
        if has_survivor:
            next(other.steps(day))
        with other.paused():
            assert subprocess.run([sys.executable, "-c", KILLED, job]).returncode == -9
            with paceline.connect(job) as late:
                if has_survivor:
                    assert next(late.steps(day))
                else:
                    with pytest.raises(paceline.InvalidArgument, match="left at 1 of its 10"):
                        next(late.steps(day))


def test_an_unfinished_pass_with_no_fingerprint_is_only_for_its_own_run(up):
    def first_items(worker):
        step, items = next(loop := worker.steps(paceline.Pass("day", 10, 1)))
        step.push().wait()
        loop.close()
        return items

    cluster = up(shards=1, replicas=1, patient=True, mode="async")
    with cluster.connect("slow") as slow:
        with cluster.connect("first") as first:
            first_items(first)
            with first.paused(), cluster.connect("late") as late:
                first_items(late)
        first_items(slow)
    with cluster.connect("first") as again:
        with pytest.raises(paceline.InvalidArgument, match="left at 3 of its 10"):
            first_items(again)
        assert len(skip_all(again.steps(paceline.Pass("day", 10, 1, fingerprint="same")))) == 7


@pytest.mark.parametrize("source", [paceline.Pass("p", 3, 1), np.arange(3)[:, None]])
@pytest.mark.parametrize("micro_batches", [None, 1])
def test_a_batch_with_no_push_raises_and_comes_again(up, source, micro_batches):
    with up(shards=1, replicas=1).connect("w") as worker:
        loop = worker.steps(source, micro_batches=micro_batches)
        for item in range(3):
            for pushes in False, True:
                step, batch = next(loop)
                assert np.ravel(list(batch)).tolist() == [item]
                if pushes:
                    step.push()
                else:
                    with pytest.raises(paceline.InvalidArgument, match=r"step.push\(\) with no"):
                        next(loop)
        assert next(loop, None) is None


def leave_after_a_drop(cluster, worker, name="p"):
    step, _ = next(worker.steps(paceline.Pass(name, 4, 1)))
    cluster.run("evict", "w")
    return step.push({worker.sparse("seen", 1): ([0], [1])})


@pytest.mark.parametrize("then", ["nothing", "another pass", "exit"])
def test_close_raises_for_a_dropped_step_of_a_pass_that_was_left(up, then):
    def script():
        with cluster.connect("w") as worker:
            leave_after_a_drop(cluster, worker)
            if then == "another pass":
                assert batches_in(worker, "next") == 3
            if then == "exit":
                sys.exit(0)

    cluster = up(shards=1, replicas=1, patient=True)
    with pytest.raises(paceline.StepDropped, match="a step of pass 'p'"):
        script()
    assert run(cluster, paceline.Pass("p", 4, 1, fingerprint="items")) == [0, 1, 2, 3]


@pytest.mark.parametrize("then", ["wait", "state", "one more step", "the rest", "a stop"])
def test_close_is_silent_about_a_drop_that_was_seen_or_gone_on_from(up, then):
    cluster, same = up(shards=1, replicas=1, patient=True), paceline.Pass("p", 4, 1)
    with cluster.connect("w") as worker:
        ticket = leave_after_a_drop(cluster, worker)
        worker.tables()
        if then == "wait":
            with pytest.raises(paceline.StepDropped):
                ticket.wait()
        elif then == "state":
            assert ticket.state == "dropped"
        elif then == "one more step":
            step, items = next(worker.steps(same))
            assert items == [0]
            step.push()
        elif then == "the rest":
            assert len(skip_all(worker.steps(same))) == 4
        else:
            worker.stop_job()
            assert not skip_all(worker.steps(same))
