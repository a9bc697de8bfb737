"""steps(loader, shared=True) makes a pass of a DataLoader, and a loop says only one such thing."""

import pytest
import torch
from state_support import ROWS, Stateful, in_job, items, launch, on_ranks, train, wrap
from torch.utils.data import (
    DataLoader,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
    SubsetRandomSampler,
    WeightedRandomSampler,
)

import paceline

DATA = range(ROWS)
LOADERS = {
    "in order": lambda _: DataLoader(DATA, 5),
    "shuffled": lambda _: DataLoader(DATA, 5, shuffle=True),
    "sharded": lambda rank: DataLoader(DATA, 2, sampler=DistributedSampler(DATA, 2, rank)),
}


def order_in(optimizer, loader):
    seen = []
    for batch in optimizer.steps(loader, shared=True):
        seen += batch.tolist()
        optimizer.skip()
    return seen


@pytest.mark.parametrize("kind", LOADERS)
def test_ranks_train_each_example_once_in_each_loop(job, kind):
    def script(model, optimizer, rank):
        loader = LOADERS[kind](rank)
        for _ in optimizer.epochs("run", 2):
            train(model, optimizer, loader, shared=True)
            train(model, optimizer, loader, shared=True)

    on_ranks(job, script, workers=2)
    assert in_job(job) == [4] * ROWS


@pytest.mark.parametrize("name", ["run", "long " * 48])
def test_a_restart_goes_on_in_a_shuffled_epoch(job, name):
    for crash_at in 1, 1, None:
        with launch(job) as (model, optimizer):
            for _ in optimizer.epochs(name, 2):
                train(model, optimizer, LOADERS["shuffled"](0), crash_at, shared=True)
    assert in_job(job) == [2] * ROWS


def test_the_loaders_options_hold(worker):
    _, optimizer = wrap(worker)
    loaders = [DataLoader(DATA, 5, drop_last=True), *[DataLoader(DATA, 5, shuffle=True)] * 2]
    plain, first, second = (order_in(optimizer, loaders[it]) for it in optimizer.epochs("run", 3))
    assert plain == list(range(10))
    assert sorted(first) == sorted(second) == list(DATA)
    assert list(DATA) != first != second


def test_a_restart_with_another_number_of_examples_is_refused(job):
    def run(size, crash_at):
        with launch(job) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                train(model, optimizer, DataLoader(range(size)), crash_at, shared=True)

    run(ROWS, crash_at=1)
    with pytest.raises(paceline.InvalidArgument, match="12 items, not 11"):
        run(ROWS - 1, crash_at=None)


class Stream(IterableDataset):
    def __iter__(self):
        return iter(DATA)


REFUSED = [
    *(
        (it, {"shared": True}, "Subset")
        for it in (
            list(DATA),
            DataLoader(Stream()),
            DataLoader(DATA, batch_size=None),
            DataLoader(DATA, batch_sampler=[[0, 1]]),
            DataLoader(DATA, sampler=RandomSampler(DATA, replacement=True)),
            DataLoader(DATA, sampler=RandomSampler(DATA, num_samples=3)),
            DataLoader(DATA, sampler=SequentialSampler(range(3))),
            DataLoader(DATA, sampler=DistributedSampler(range(3), 2, 0)),
            DataLoader(DATA, sampler=SubsetRandomSampler([0, 1])),
            DataLoader(DATA, sampler=WeightedRandomSampler(torch.ones(ROWS), ROWS)),
        )
    ),
    (items("all"), {"shared": True}, "only one"),
    (items("all"), {"name": "clicks"}, "only one"),
    (items("all"), {"resumes_itself": True}, "only one"),
    (Stateful([]), {"name": "clicks", "resumes_itself": True}, "only one"),
    (Stateful([]), {"name": ""}, "empty"),
    (Stateful([]), {"name": 3}, "name"),
    (DataLoader(DATA), {"name": "clicks"}, r"state_dict\(\)"),
    (items("all"), {"limit": 0}, "1 or more"),
    (items("all"), {"limit": 2.5}, "limit"),
    (DataLoader(DATA), {"limit": 2, "shared": True}, "batch_sampler="),
    (Stateful([]), {"limit": 2, "name": "clicks"}, "one long pass"),
]


def test_what_cannot_resume_as_it_says_is_refused_at_once(worker):
    _, optimizer = wrap(worker)
    for batches, options, advice in REFUSED:
        with pytest.raises(paceline.InvalidArgument, match=advice):
            optimizer.steps(batches, **options)


def test_a_shared_loader_needs_epochs(worker):
    with pytest.raises(paceline.InvalidArgument, match=r"in epochs\(\)"):
        train(*wrap(worker), DataLoader(DATA), shared=True)
