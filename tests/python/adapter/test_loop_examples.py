"""A step weighs as its examples do, and one that has no count never meets one that has."""

import io
import os

import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
    a_pass,
    after_steps,
    assert_job_has,
    loss_of,
    on_ranks,
    train,
    trained_alone,
    wrap,
)
from torch.utils.data import DataLoader, IterableDataset, Subset
from tqdm.auto import tqdm

import paceline


class Stream(IterableDataset):
    def __init__(self, ids):
        self.ids = ids

    def __iter__(self):
        return iter(self.ids)


def bar(batches, **options):
    return tqdm(batches, file=io.StringIO(), **options)


def buckets(ids, size, **options):
    indices = [each.tolist() for each in torch.arange(len(ids)).split(size)]
    return DataLoader(Subset(ids, range(len(ids))), batch_sampler=indices, **options)


LOADERS = {
    "bar": lambda ids, size: bar(DataLoader(ids, size)),
    "disabled bar": lambda ids, size: bar(DataLoader(ids, size), disable=True),
    "own sampler": buckets,
    "own sampler in a bar": lambda ids, size: bar(buckets(ids, size)),
    "stream": lambda ids, size: DataLoader(Stream(ids), size),
    "in any order": lambda ids, size: DataLoader(ids, size, in_order=False),
}


@pytest.mark.parametrize("kind", LOADERS)
def test_a_loaders_batches_weigh_as_their_examples(job, kind):
    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank)
        loader = DataLoader(IDS[:9], 3) if rank else LOADERS[kind](IDS[9:], 10)
        for _ in range(2):
            train(model, optimizer, loader)

    on_ranks(job, script)
    joined = [torch.cat(it) for it in zip(IDS[:9].split(3), IDS[9:].split(10), strict=True)]
    assert_job_has(job, trained_alone(joined * 2, norm=False))


def test_a_counted_loader_keeps_its_workers_and_its_own_batches(worker):
    options = {"num_workers": 1, "persistent_workers": True, "collate_fn": lambda _: os.getpid()}
    (_, optimizer), loader, processes = wrap(worker), buckets(IDS, 20, **options), set()
    for _ in range(2):
        for process in optimizer.steps(loader):
            processes.add(process)
            optimizer.skip()
        assert [type(each) for each in loader] == [int, int]
    assert len(processes) == 1


@pytest.mark.parametrize("kinds", [("list", "loader"), ("loader", "list"), ("pass", "list")])
def test_a_worker_that_counts_otherwise_than_another_is_refused(job, worker, kinds):
    sources = {"list": BATCHES, "loader": DataLoader(IDS, 5)}
    sources["pass"] = DataLoader(IDS, batch_sampler=a_pass())
    paceline.set_mode("async", job)
    with paceline.connect(job, "other") as other:
        first, second = wrap(worker, workers=2), wrap(other, workers=2)
        next(steps := after_steps(*first, sources[kinds[0]]))
        with pytest.raises(paceline.InvalidArgument, match="would weigh as one"):
            train(*second, sources[kinds[1]])
        assert second[1].ticket is None
        steps.close()


def test_one_script_may_have_loops_of_both_kinds(job):
    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank)
        for batches in BATCHES, DataLoader(IDS, 5), BATCHES:
            train(model, optimizer, batches)

    on_ranks(job, script)
    assert_job_has(job, trained_alone(BATCHES * 3, norm=False))


def test_a_loop_that_counts_only_some_steps_is_refused(job, worker):
    paceline.set_mode("async", job)
    model, optimizer = wrap(worker)
    batches = iter(optimizer.steps(BATCHES))
    optimizer.backward(loss_of(model, next(batches)), 5)
    optimizer.step()
    loss_of(model, next(batches)).backward()
    with pytest.raises(paceline.InvalidArgument, match="only some steps"):
        optimizer.step()
