"""A step weighs as its examples do. With several workers, one that has no count is refused."""

import io

import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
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


UNCOUNTED = {
    "list": lambda ids, size: ids.split(size),
    "bar": lambda ids, size: bar(DataLoader(ids, size)),
    "own sampler": buckets,
    "stream": lambda ids, size: DataLoader(Stream(ids), size),
    "in any order": lambda ids, size: DataLoader(ids, size, in_order=False),
}


@pytest.mark.parametrize("kind", [*UNCOUNTED, "loader"])
def test_batches_weigh_as_their_examples(job, kind):
    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank, workers=2)
        for _ in range(2):
            if rank or kind == "loader":
                train(model, optimizer, DataLoader(IDS[:9], 3) if rank else DataLoader(IDS[9:], 10))
                continue
            for ids in bar(optimizer.steps(UNCOUNTED[kind](IDS[9:], 10))):
                optimizer.backward(loss_of(model, ids), len(ids))
                optimizer.step()

    on_ranks(job, script)
    joined = [torch.cat(it) for it in zip(IDS[:9].split(3), IDS[9:].split(10), strict=True)]
    assert_job_has(job, trained_alone(joined * 2, norm=False))


@pytest.mark.parametrize("kind", UNCOUNTED)
def test_a_batch_with_no_count_is_refused_in_a_declared_fleet(job, kind):
    def script(worker, rank):
        model, optimizer = wrap(worker, rank=rank, workers=2)
        with pytest.raises(paceline.InvalidArgument, match=r"optimizer.backward\(loss, examples"):
            train(model, optimizer, UNCOUNTED[kind](IDS, 5))
        return optimizer.ticket

    assert on_ranks(job, script) == [None, None]


def test_a_batch_with_no_count_is_refused_once_another_worker_has_come(job, worker):
    paceline.set_mode("async", job)
    model, optimizer = wrap(worker)
    batches = iter(optimizer.steps(BATCHES))
    loss_of(model, next(batches)).backward()
    optimizer.step()
    with paceline.connect(job, "other") as other:
        other.begin()
        worker.tables()
        loss_of(model, next(batches)).backward()
        with pytest.raises(paceline.InvalidArgument, match="with several workers"):
            optimizer.step()


def test_a_lone_worker_may_count_only_some_steps(job, worker):
    paceline.set_mode("async", job)
    model, optimizer = wrap(worker)
    for at, ids in enumerate(optimizer.steps(BATCHES)):
        loss = loss_of(model, ids)
        optimizer.backward(loss, len(ids)) if at % 2 else loss.backward()
        optimizer.step()
    assert_job_has(job, trained_alone())


def test_a_step_that_counts_only_some_batches_is_refused(worker):
    model, optimizer = wrap(worker)
    batches = iter(optimizer.steps(BATCHES, accumulate=2))
    optimizer.backward(loss_of(model, next(batches)), 5)
    optimizer.step()
    loss_of(model, next(batches)).backward()
    with pytest.raises(paceline.InvalidArgument, match="only some batches"):
        optimizer.step()
    assert optimizer.ticket is None
