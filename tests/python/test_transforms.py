"""A FilePass's transform, which runs ahead of the loop in other processes."""

import multiprocessing
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clusters import start_python
from data_files import batches, ids_of, trained, write
from skips import skipping

import paceline

FORK = multiprocessing.get_context("fork")


@pytest.fixture
def cluster(up):
    return up(patient=True, shards=1, replicas=1)


@pytest.mark.parametrize("suffix", [".parquet", ".txt"])
@pytest.mark.parametrize("shuffle", [None, 3])
def test_the_loop_gets_what_it_would_have_made_itself(cluster, tmp_path, suffix, shuffle):
    for first in 0, 95:
        write(tmp_path / "data" / f"{first}{suffix}", first, first + 95)
    plain = batches(cluster, "plain", tmp_path / "data", 7, shuffle=shuffle)
    options = {"shuffle": shuffle, "transform": lambda it: (os.getpid(), ids_of(it))}
    made = batches(cluster, "made", tmp_path / "data", 7, processes=3, **options)
    assert [id for _, ids in made for id in ids] == [id for it in plain for id in ids_of(it)]
    assert os.getpid() not in {process for process, _ in made}


def test_all_processes_work_at_once(cluster, tmp_path):
    write(tmp_path / "a.parquet", 0, 400)
    together = FORK.Barrier(4)

    def meet(batch):
        if 100 <= ids_of(batch)[0] < 140:
            together.wait(60)
        return ids_of(batch)

    made = batches(cluster, "p", tmp_path / "a.parquet", 10, transform=meet, processes=4)
    assert [id for ids in made for id in ids] == list(range(400))


CONVERTS = """
import sys
import paceline

def imported_by_converting(batch):
    before = set(sys.modules)
    batch["id"].to_numpy()
    return sorted(sys.modules.keys() - before)

files = paceline.FilePass("p", sys.argv[1], 10, transform=imported_by_converting)
with paceline.connect() as worker:
    for step, imported in worker.steps(files):
        print(imported)
        step.push()
"""


def test_a_new_process_need_not_import_pandas_within_a_step(cluster, tmp_path):
    """That made the first step of each loop so slow that the others gave its worker up."""
    write(tmp_path / "a.parquet", 0, 20)
    script = start_python("-c", CONVERTS, tmp_path / "a.parquet", job=cluster.job)
    assert set(script.communicate()[0].splitlines()) == {"[]"}
    assert script.returncode == 0


def raises(error):
    def fail():
        raise error

    return fail


@pytest.mark.parametrize(
    ("fail", "error"), [(raises(KeyError), KeyError), (raises(StopIteration), RuntimeError)]
)
@pytest.mark.parametrize("prefetch", [None, lambda _: {}])
def test_an_error_comes_in_its_turn_and_loses_no_row(cluster, tmp_path, fail, error, prefetch):
    write(tmp_path / "a.parquet", 0, 100)
    transform = lambda it: fail() if 50 in ids_of(it) else ids_of(it)  # noqa: E731
    files = paceline.FilePass("p", tmp_path / "a.parquet", 10, transform=transform, processes=2)
    seen = []

    def train(worker):
        for step, ids in worker.steps(files, prefetch=prefetch):
            step.read({})
            seen.extend(ids)
            step.push()

    with cluster.connect("w") as worker, pytest.raises(error):
        train(worker)
    assert seen == list(range(50))
    assert trained(cluster, "p", tmp_path / "a.parquet", 10) == list(range(50, 100))


class BadRow(Exception):
    def __init__(self, row, cause):
        super().__init__(f"row {row} has {cause}")
        self.row = row


def test_an_error_keeps_its_class_and_text_or_else_its_name(cluster, tmp_path):
    class Local(Exception):
        pass

    def train(error):
        batches(cluster, "p", tmp_path / "a.parquet", 10, transform=lambda _: raises(error)())

    write(tmp_path / "a.parquet", 0, 10)
    with pytest.raises(BadRow, match=r"^row 5 has no price$") as caught:
        train(BadRow(5, "no price"))
    assert caught.value.row == 5
    assert "in fail" in str(caught.value.__cause__)
    with pytest.raises(RuntimeError, match="Local: no price"):
        train(Local("no price"))


def test_processes_that_are_slow_to_begin_get_no_worker_declared_dead(up, tmp_path):
    cluster = up(patient=True, shards=1, replicas=1, mode=1)
    write(tmp_path / "a.parquet", 0, 30)
    loaded = []

    def load_a_vocabulary(batch):
        if not loaded:
            time.sleep(4)
            loaded.append(True)
        return ids_of(batch)

    def hurry(worker):
        for step in worker.steps():
            if slow.done():
                return
            step.push()

    with cluster.connect("quick") as quick, ThreadPoolExecutor() as pool:
        options = {"transform": load_a_vocabulary, "processes": 2}
        slow = pool.submit(batches, cluster, "p", tmp_path / "a.parquet", 10, **options)
        hurry(quick)
    # A step that was given up would come twice.
    assert [id for ids in slow.result() for id in ids] == list(range(30))


def test_a_process_that_dies_is_named(cluster, tmp_path):
    write(tmp_path / "a.parquet", 0, 100)
    with pytest.raises(paceline.Error, match="process of transform= has died"):
        batches(cluster, "p", tmp_path / "a.parquet", 10, transform=lambda _: os._exit(1))
    assert trained(cluster, "p", tmp_path / "a.parquet", 10) == list(range(100))


def test_a_rollback_brings_fresh_results(cluster, tmp_path):
    write(tmp_path / "a.parquet", 0, 100)
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    files = paceline.FilePass("p", tmp_path / "a.parquet", 10, transform=ids_of, processes=2)
    with cluster.connect("w") as worker:
        loop = skipping(worker.steps(files))
        for _ in range(3):
            next(loop)[1].clear()
        paceline.restore(tmp_path / "saved", cluster.job, replace=True)
        assert [id for _, ids in loop for id in ids] == list(range(100))


def test_a_killed_worker_leaves_no_process_and_what_was_ahead_is_trained(cluster, tmp_path):
    write(tmp_path / "a.parquet", 0, 100)
    files = paceline.FilePass("p", tmp_path / "a.parquet", 10, transform=ids_of, processes=3)
    end, held_by_all = FORK.Pipe(duplex=False)

    def train():
        for step, ids in paceline.connect(cluster.job).steps(files):
            if 30 in ids:
                os.kill(os.getpid(), signal.SIGKILL)
            step.push().wait()

    FORK.Process(target=train).start()
    held_by_all.close()
    assert end.poll(120)
    assert sorted(trained(cluster, "p", tmp_path / "a.parquet", 10)) == list(range(30, 100))


@pytest.mark.parametrize(
    "options", [{"transform": 3}, {"processes": 2}, {"transform": len, "processes": 0}]
)
def test_bad_options_are_refused(options):
    with pytest.raises(ValueError, match=r"transform|processes"):
        paceline.FilePass("p", "data", 10, **options)
