"""A pass that prefetches rows, and feeds a DataLoader."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from numpy.testing import assert_array_equal
from skips import skip_all
from torch.utils.data import DataLoader, Dataset, TensorDataset

import paceline


class Numbers(Dataset):
    """Notes each load in a file, since a DataLoader's workers are other processes."""

    def __init__(self, log, broken=None):
        self.log, self.broken = log, broken

    def __getitem__(self, item):
        if item == self.broken:
            self.broken = None
            raise OSError("a bad disk")
        with self.log.open("a") as file:
            print(item, file=file)
        return item, os.getpid()

    def loaded(self):
        return list(map(int, self.log.read_text().split()))


def count(step, table, items):
    step.push({table: (np.asarray(items), np.ones(len(items)))}, examples=len(items))


@pytest.mark.parametrize("mode", ["lockstep", 3])
def test_a_loaders_workers_load_each_batch_once_and_ahead_of_its_step(up, tmp_path, mode):
    data = Numbers(tmp_path / "log")
    loader = DataLoader(data, batch_sampler=paceline.Pass("p", 403, 4, shuffle=1), num_workers=2)
    cluster, trained, lead = up(mode=mode), [], []
    with cluster.connect("w") as worker:
        seen = worker.sparse("seen", 1)
        for step, (items, pids) in worker.steps(loader):
            assert os.getpid() not in pids
            trained += items.tolist()
            count(step, seen, items)
            step.ticket.wait()
            lead.append(len(set(data.loaded()) - {0, *trained}))
        unloaded = paceline.Pass("q", 403, 4, shuffle=1)
        assert trained == [item for items in skip_all(worker.steps(unloaded)) for item in items]
    assert sorted(item for item in data.loaded() if item) == list(range(1, 403))
    assert max(lead) > 8
    assert_array_equal(cluster.observe("seen", range(403)), np.ones((403, 1)))


def test_loaders_share_a_pass_though_one_worker_is_killed(up):
    cluster = up(min_workers=3)
    script = """
import os, sys, numpy as np, paceline, torch
from torch.utils.data import DataLoader, TensorDataset
data = TensorDataset(torch.arange(3000))
shared = paceline.Pass("p", 3000, 16, shuffle=0, fingerprint="numbers")
loader = DataLoader(data, batch_sampler=shared, num_workers=2)
with paceline.connect() as worker:
    seen = worker.sparse("seen", 1)
    for done, (step, (items,)) in enumerate(worker.steps(loader)):
        if done == int(sys.argv[1]):
            os.kill(os.getpid(), 9)
        step.push({seen: (items.numpy(), np.ones(len(items)))})
"""
    workers = [cluster.python("-c", script, last) for last in (5, -1, -1)]
    assert [worker.wait() for worker in workers] == [-9, 0, 0]
    assert_array_equal(cluster.observe("seen", range(3000)), np.ones((3000, 1)))


def test_a_batch_that_fails_to_load_is_not_lost(up, tmp_path):
    loader = DataLoader(Numbers(tmp_path / "log", broken=5), batch_sampler=paceline.Pass("p", 9, 2))
    with up().connect("w") as worker:
        loop = worker.steps(loader)
        trained = skip_all(itertools.islice(loop, 2))
        with pytest.raises(OSError, match="bad disk"):
            next(loop)
        trained += skip_all(loop)
    assert torch.cat([items for items, _ in trained]).tolist() == list(range(9))


def test_a_pass_can_index_a_dataset_with_whole_batches_but_only_through_steps(up):
    data, shared = TensorDataset(torch.arange(10) * 2), paceline.Pass("p", 10, 4)
    with up().connect("w") as worker:
        for misuse in (DataLoader(data, batch_sampler=shared), DataLoader(data, 2, sampler=shared)):
            with pytest.raises(ValueError, match="batch_sampler"):
                list(misuse)
        loop = worker.steps(DataLoader(data, sampler=shared, batch_size=None))
        assert [len(batch) for (batch,) in skip_all(loop)] == [4, 4, 2]


@pytest.mark.parametrize("micro_batches", [None, 2])
def test_a_pass_prefetches_the_next_steps_rows(up, micro_batches):
    cluster = up(min_workers=2, patient=True)

    def train(name):
        foretold, used = set(), []

        def rows(items):
            foretold.update(items)
            return {seen: items}

        with cluster.connect(name) as worker:
            seen = worker.sparse("seen", 1)
            shared = paceline.Pass("p", 2000, 5, shuffle=2, fingerprint="numbers")
            for step, batch in worker.steps(shared, prefetch=rows, micro_batches=micro_batches):
                items = np.concatenate(list(batch)) if micro_batches else batch
                used += [item in foretold for item in items]
                assert not step.read({seen: items})[seen].any()
                count(step, seen, items)
        return used

    with ThreadPoolExecutor(2) as pool:
        assert np.concatenate(list(pool.map(train, "ab"))).mean() > 0.8
    assert_array_equal(cluster.observe("seen", range(2000)), np.ones((2000, 1)))
