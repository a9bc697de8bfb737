"""A loop that ends at a number of its pass's steps, as the PyTorch adapter's limit= does."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from data_files import ids_of, write

import paceline

ITEMS, BATCH, WORKERS = 600, 5, 8
ENDS = [3, 11, 12, 50, 71]  # Some parts have fewer steps than there are workers.


def source_of(kind, folder):
    if kind == "pass":
        return paceline.Pass("p", ITEMS, BATCH, chunk=40, shuffle=1, fingerprint="items")
    for first in range(0, ITEMS, 200):
        write(folder / f"{first}.{kind}", first, first + 200)
    return paceline.FilePass("p", folder, BATCH)


def train(worker, source, part, until, meanwhile=lambda: None):
    """Rows count how often each item is saved, and how many steps each part has."""
    for table in "items", "parts":
        worker.sparse(table, 1)
    for step, batch in worker.steps(source, _until=until, timeout=120):
        meanwhile()
        ids = batch if isinstance(batch, np.ndarray) else ids_of(batch)
        step.push({"items": (ids, np.ones(len(ids))), "parts": ([part], [1])})


def counts(job, table, size):
    with paceline.observe(job) as observer:
        return observer.read({table: range(size)})[table].ravel().tolist()


@pytest.mark.parametrize("kind", ["pass", "parquet", "txt"])
@pytest.mark.parametrize("mode", ["lockstep", "3", "async"])
def test_many_workers_take_exactly_the_steps_that_are_left(up, tmp_path, mode, kind):
    def work(number):
        def stumble():
            time.sleep(0.02 * (number == 0))
            if draw.random() < 0.03:
                raise MemoryError

        draw = random.Random(number)
        while True:  # Each launch goes through all parts.
            with contextlib.suppress(MemoryError), cluster.connect(f"w{number}") as worker:
                for part, until in enumerate([*ENDS, 10**6]):
                    train(worker, source, part, until, stumble)
                return

    cluster = up(patient=True, mode=mode, shards=1, replicas=1)
    source = source_of(kind, tmp_path / "data")
    with ThreadPoolExecutor(WORKERS) as pool:
        list(pool.map(work, range(WORKERS)))
    assert counts(cluster.job, "parts", len(ENDS)) == np.diff([0, *ENDS]).tolist()
    assert counts(cluster.job, "items", ITEMS) == [1] * ITEMS


@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_the_step_of_a_worker_that_is_given_up_goes_to_another(up, tmp_path, mode):
    cluster, source = up(mode=mode, shards=1, replicas=1), source_of("pass", tmp_path)
    with cluster.connect("stuck") as stuck, cluster.connect("w") as worker:
        held = stuck.steps(source, _until=2)
        step, _ = next(held)
        cluster.run("evict", "stuck")
        train(worker, source, 0, until=2)
        with pytest.raises(paceline.StepDropped):
            step.push().wait()
        assert not list(held)
    assert counts(cluster.job, "parts", 1) == [2]


def test_a_rollback_gives_back_the_steps_since_its_checkpoint(up, tmp_path):
    def operate():
        turn = next(turns)
        if turn == 2:
            paceline.checkpoint(tmp_path / "saved", cluster.job)
        if turn == 4:
            paceline.restore(tmp_path / "saved", cluster.job, replace=True)

    cluster, turns = up(mode="lockstep", shards=1, replicas=1), iter(range(100))
    with cluster.connect("w") as worker:
        train(worker, source_of("pass", tmp_path), 0, 6, operate)
        assert worker._pass_count("p") == (ITEMS, 6 * BATCH, 0, 6)
    assert next(turns) == 9
    assert counts(cluster.job, "parts", 1) == [6]
