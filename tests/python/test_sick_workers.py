"""One idle, stalled or slow worker must neither hold the others nor skew the model."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import paceline


def run_all(work, count):
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(work, range(count)))


def count(step, table, items):
    step.push({table: (items, np.ones(len(items)))}, examples=len(items))


def test_a_worker_that_loads_its_data_holds_nobody(up):
    cluster = up()
    with cluster.connect("loader") as loader, cluster.connect("trainer") as trainer:
        total = trainer.dense("total", size=1)
        for _, step in zip(range(50), trainer.steps(timeout=5), strict=False):
            ticket = step.push({total: [1]})
        ticket.wait()
        step = loader.begin()
        assert step.clock >= 50
        step.push({loader.table("total"): [1]}).wait()
    assert cluster.observe("total")[0] == 51
    assert "dead" not in cluster.run("events")


@pytest.mark.parametrize("source", ["pass", "batches"])
def test_a_slow_batch_is_dropped_once_and_then_waited_for(up, source):
    cluster = up(min_workers=3)
    cluster.run("set", "stuck_timeout=2")
    tries = []

    def work(rank):
        shared = paceline.Pass("epoch", items=600, batch=4, fingerprint="items")
        own = np.arange(200 * rank, 200 * (rank + 1)).reshape(-1, 4)
        with cluster.connect(f"w{rank}") as worker:
            seen = worker.sparse("seen", dim=1)
            for step, items in worker.steps(shared if source == "pass" else own, timeout=60):
                if 21 in items:
                    tries.append(rank)
                    assert len(tries) <= 2
                    time.sleep(4)
                # The others must still have work when the retry comes.
                time.sleep(0.02 if len(tries) != 1 else 0.1)
                count(step, seen, items)

    run_all(work, 3)
    assert len(tries) == 2
    assert (cluster.observe("seen", np.arange(600)) == 1).all()


def test_the_others_finish_their_batches_while_one_is_stalled(up):
    cluster = up(min_workers=3)
    finished = threading.Semaphore(0)

    def work(rank):
        stalled = False
        with cluster.connect(f"w{rank}") as worker:
            seen = worker.sparse("seen", dim=1)
            batches = np.arange(100 * rank, 100 * (rank + 1)).reshape(-1, 2)
            for step, items in worker.steps(batches, timeout=8):
                if 10 in items and not stalled:
                    stalled = finished.acquire(timeout=60) and finished.acquire(timeout=60)
                    assert stalled
                time.sleep(0.01)
                count(step, seen, items)
        finished.release()

    run_all(work, 3)
    assert (cluster.observe("seen", np.arange(300)) == 1).all()


@pytest.mark.parametrize("mode", ["3", "async"])
def test_the_last_ranks_examples_weigh_the_same_as_the_others(up, mode):
    ranks, steps, batch = 4, 60, 2
    cluster = up(min_workers=ranks, mode=mode)

    def work(rank):
        with cluster.connect(f"w{rank}") as worker:
            rows = worker.sparse(
                "rows", dim=1, optimizer=paceline.SGD(lr=1), age_aware=False, reduce="mean"
            )
            mine = np.arange(rank * steps * batch, (rank + 1) * steps * batch)
            for step, items in worker.steps(mine.reshape(-1, batch), timeout=60):
                time.sleep(0.06 if rank == 0 else 0.02)
                step.push({rows: (items, -np.ones(batch))}, examples=batch)

    run_all(work, ranks)
    weights = cluster.observe("rows", np.arange(ranks * steps * batch)) * ranks * batch
    assert weights.reshape(ranks, 2, -1).mean(axis=2) == pytest.approx(1, abs=0.15)


def test_a_wait_for_a_mode_names_the_workers_that_are_idle(up, capfd):
    cluster = up(mode=3, patient=True)
    with cluster.connect("idler") as worker:
        worker.begin().push().wait()
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run("mode", "lockstep", "--wait", "--timeout", 1)
    assert "idler is at clock 1" in capfd.readouterr().err
