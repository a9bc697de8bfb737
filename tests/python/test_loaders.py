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


class Whole(Dataset):
    def __getitems__(self, items):
        assert len(items) == 4
        return torch.tensor(items)

    def __getitem__(self, items):
        return self.__getitems__(items)


class Wrapping(DataLoader):
    def __iter__(self):
        yield from super().__iter__()


@pytest.mark.parametrize("kind", [DataLoader, Wrapping])
@pytest.mark.parametrize("role", ["sampler", "batch_sampler"])
def test_a_loaders_workers_get_only_batches_of_the_pass(up, kind, role):
    shared = paceline.Pass("p", 43, 4, drop_last=True)
    options = {role: shared} | ({"batch_size": None} if role == "sampler" else {})
    loader = kind(Whole(), num_workers=2, collate_fn=torch.clone, **options)
    with up().connect("w") as worker:
        assert torch.cat(skip_all(worker.steps(loader))).tolist() == list(range(40))


@pytest.mark.parametrize("micro_batches", [None, 4])
def test_a_step_with_a_batch_that_failed_to_load_cannot_be_pushed(up, tmp_path, micro_batches):
    data, cluster = Numbers(tmp_path / "log", broken=5), up()
    loader = DataLoader(data, batch_sampler=paceline.Pass("p", 16, 2))
    with cluster.connect("w") as worker:
        seen, refusals = worker.sparse("seen", 1), 0
        for step, parts in (loop := worker.steps(loader, micro_batches=micro_batches, trim=False)):
            done = []
            try:
                for items, _ in parts if micro_batches else [parts]:
                    done += items.tolist()
                for _ in range(0 if micro_batches else 3):
                    done += loop.extend()[0].tolist()
            except OSError:
                with pytest.raises(paceline.InvalidArgument, match="has failed to load"):
                    count(step, seen, done)
                refusals += 1
            else:
                count(step, seen, done)
    assert refusals == 1
    assert_array_equal(cluster.observe("seen", range(16)), np.ones((16, 1)))
