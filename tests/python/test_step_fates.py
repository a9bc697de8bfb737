"""A ticket says what the shards hold, whatever the worker did while its step was open."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import pytest
import torch

import paceline
from paceline.torch import Optimizer

SIZES = {"short": 3, "long": 8}  # Batches before the barrier.
AFTER = 6
KEYS = {name: range(20 * i, 20 * i + size + AFTER) for i, (name, size) in enumerate(SIZES.items())}
EACH_ONCE = [float(any(key in keys for keys in KEYS.values())) for key in range(40)]


@pytest.fixture(name="job")
def lockstep_job():
    options = {"replicas": 1, "spares": 0, "durability": "memory", "silent_timeout": 60}
    with paceline.local_cluster(mode="lockstep", **options) as job:
        yield job


def run_ranks(job, train):
    """Both have named the barrier before either trains."""
    workers = {name: paceline.connect(job, name) for name in SIZES}
    for worker in workers.values():
        worker.barrier("epoch", 0)

    def run(name):
        with workers[name] as worker:
            return train(worker, KEYS[name], KEYS[name][SIZES[name]])

    with ThreadPoolExecutor() as pool:
        return list(pool.map(run, SIZES))


def test_a_step_that_was_open_while_its_rank_was_parked_at_a_barrier_is_redone(job):
    def train(worker, keys, meets_at):
        table, tickets = worker.sparse("seen", dim=1), []
        for step, key in worker.steps(keys):
            if key == meets_at:
                worker.barrier("epoch", 1)
            tickets.append(step.push({table: ([key], [[1]])}))
        return [ticket.state for ticket in tickets]

    short, _ = run_ranks(job, train)
    assert short == ["saved"] * SIZES["short"] + ["dropped"] + ["saved"] * AFTER
    assert paceline.observe(job).read({"seen": range(40)})["seen"][:, 0].tolist() == EACH_ONCE


def test_the_adapter_trains_that_batch_and_those_after_it_once(job):
    def train(worker, keys, meets_at):
        model = torch.nn.Linear(40, 1, bias=False)
        torch.nn.init.zeros_(model.weight)
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = Optimizer(sgd, model, worker)
        for key in optimizer.steps(list(keys)):
            if key == meets_at:
                worker.barrier("epoch", 1)
            optimizer.backward(-model.weight[0, key], 1)
            optimizer.step()
        worker.barrier("epoch", 2)
        optimizer.refresh()
        return model.weight.detach()[0].tolist()

    weights, _ = run_ranks(job, train)
    alone = KEYS["long"][SIZES["short"] : SIZES["long"]]
    assert weights == [once if key in alone else once / 2 for key, once in enumerate(EACH_ONCE)]


@pytest.mark.parametrize("call", ["barrier", "paused"])
def test_an_assignment_that_timed_out_has_landed_before_the_worker_goes_on(job, call):
    with paceline.connect(job, "editor") as worker:
        table, observer = worker.sparse("t", dim=1024), paceline.observe(job)
        observer.read({"t": [0]})
        with suppress(paceline.Unavailable):
            worker.assign({table: (range(20_000), torch.ones(20_000, 1024).numpy())}, timeout=0)
        if call == "barrier":
            worker.barrier("edited", 1)
        with worker.paused() if call == "paused" else nullcontext():
            assert observer.read({"t": [0]})["t"].all()
