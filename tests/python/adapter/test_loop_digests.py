"""A digest tells other data, or says that it cannot. No batch makes it fail."""

import dataclasses
import random
from collections import OrderedDict, UserDict, UserList, defaultdict, deque
from itertools import chain
from pathlib import Path

import numpy as np
import pytest
import torch
from torch.utils.data import (
    ConcatDataset,
    DataLoader,
    DistributedSampler,
    RandomSampler,
    StackDataset,
    Subset,
    SubsetRandomSampler,
    TensorDataset,
    WeightedRandomSampler,
)

from paceline.torch.loop import digests
from paceline.torch.loop.hashes import Hasher

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning", "ignore::UserWarning")
Record = dataclasses.make_dataclass("Record", ["value"])
TYPES = [torch.bool, torch.bfloat16, torch.float32, torch.float64, torch.complex128, torch.uint8]
KINDS = [
    *(lambda it, kind=kind: (torch.eye(3, 100) * it).to(kind).T for kind in TYPES),
    *(lambda it, kind=kind: np.array([[it, 5]]).astype(kind).T for kind in "?efDUO"),
    lambda it: torch.eye(1000)[None, 1] * it,
    lambda it: torch.tensor([[it, 1 - it]]),
    lambda it: torch.tensor(float(it), requires_grad=True),
    lambda it: {"a": (np.int32(it), None, torch.zeros(0, 2), torch.zeros(2, 0), np.zeros((2, 0)))},
    lambda it: UserDict(a=deque([Record(Path(str(it))), "\udc80", np.zeros(0)])),
    lambda it: np.array([it], "datetime64[s]"),
    lambda it: range(it, 10**15),
    lambda it: torch.eye(2000)[None, 1500 + it],
    lambda it: torch.zeros(2, 3 + it),
    lambda it: torch.zeros(6).view(2 + it, -1),
    lambda it: torch.zeros(2, dtype=[torch.int32, torch.float32][it]),
    lambda it: torch.tensor([1j]).conj() if it else torch.tensor([1j]),
    lambda it: np.zeros(1, [("ab"[it], "i4")]),
    lambda it: (it, 1 - it),
    lambda it: it * 2**64,
    lambda it: [["a"], ["b", "c"]] if it else [["a", "b"], ["c"]],
    lambda it: {"ab"[it]: 1},
    lambda it: OrderedDict(a=it, b=1 - it),
]


@pytest.mark.parametrize("make", KINDS)
def test_it_tells_other_data(make):
    assert digests.of_batch(make(0)) == digests.of_batch(make(0)) != digests.of_batch(make(1))


def test_it_knows_nothing_of_other_objects():
    circle, parts = [], [torch.ones(1), torch.ones(2)]
    circle.append(circle)
    nested = [torch.nested.nested_tensor(parts, layout=it) for it in (torch.strided, torch.jagged)]
    tensors = [torch.eye(2).to_sparse(), torch.eye(2).to_sparse_csr(), torch.eye(2, device="meta")]
    for value in object(), iter([1]), circle, *tensors, *nested:
        assert digests.of_batch([1, value]) is None


@pytest.mark.parametrize(
    "make",
    [
        lambda order: DataLoader([(it, str(it), it / 2, 2 ** (it % 70)) for it in order.tolist()]),
        lambda order: DataLoader([{"x": it.repeat(3), "y": it, "z": it.numpy()} for it in order]),
        lambda order: DataLoader(TensorDataset(order[:, None].expand(-1, 1000))),
        lambda order: DataLoader(Subset(TensorDataset(order), range(len(order)))),
        lambda order: DataLoader(Subset(Subset(list(range(6000)), range(1, 6000)), order)),
        lambda order: DataLoader(order, 8, shuffle=True, drop_last=True),
        lambda order: DataLoader(range(6000), batch_sampler=order.split(7)),
        lambda order: order.repeat_interleave(20).tolist(),
    ],
)
def test_a_large_source_is_known_in_any_order(make):
    first, again = (digests.of_source(make(torch.randperm(5000))) for _ in range(2))
    other = digests.of_source(make(torch.arange(1, 5001)))
    assert first.in_any_order == again.in_any_order != other.in_any_order
    assert first.in_order is None or first.in_order != again.in_order


@pytest.mark.parametrize(
    "make",
    [
        lambda it: [it],
        lambda it: [it.view(torch.bfloat16)],
        lambda it: DataLoader(TensorDataset(it)),
        lambda it: DataLoader(torch.ones(4), sampler=it),
        lambda it: DataLoader(torch.ones(4), sampler=list(it)),
        lambda it: DataLoader(Subset(np.ones(4), list(it))),
        lambda it: DataLoader(Subset(np.ones(4), it)),
    ],
)
def test_tensors_stay_as_they_were(make):
    tensor = torch.arange(4)
    assert all(digests.of_source(make(tensor)))
    assert (tensor.tolist(), tensor._version) == ([0, 1, 2, 3], 0)
    tensor.resize_(100)


def test_a_batch_is_not_taken_apart():
    one_hot = torch.eye(4)
    assert digests.of_source(list(one_hot[:2]))[0] != digests.of_source(list(one_hot[2:]))[0]


def test_data_that_it_does_not_read_has_no_digest(tmp_path):
    mapped = np.memmap(tmp_path / "holes", np.uint8, "w+", shape=(2**19, 2**10))
    windows = TensorDataset(torch.zeros(2**20).unfold(0, 2**19, 1))
    shared = [(torch.zeros(2**24),)] * 2**16
    columns, small = TensorDataset(*torch.zeros(40, 2**15)), [torch.zeros(1)] * 2**17
    objects = [np.broadcast_to(np.array([1], object), [2**40])]
    costly = columns, small, objects, [[10**4000] * 2**19]
    for data in mapped, torch.from_numpy(mapped), [0] * 2**21, windows, shared, *costly:
        assert not any(digests.of_source(DataLoader(data)))
    assert not any(digests.of_source(DataLoader(ConcatDataset([UserList([1])]))))
    assert all(digests.of_source(DataLoader(Subset(mapped, [1, 2]))))


def test_the_batches_of_a_loop_share_one_bound():
    hasher, batch = Hasher(), [0] * 400_000
    found = [digests.of_batch(it, hasher) for it in (batch, batch, batch, 0)]
    assert found == [digests.of_batch(batch)] * 2 + [None] * 2


@pytest.mark.parametrize(
    "options",
    [
        {"sampler": RandomSampler(range(5), replacement=True)},
        {"sampler": RandomSampler(range(5), num_samples=3)},
        {"sampler": WeightedRandomSampler([1] * 5, 5)},
        {"shuffle": True, "drop_last": True},
        {"collate_fn": list},
    ],
)
def test_rows_that_chance_or_the_script_picks_have_no_digest(options):
    assert not any(digests.of_source(DataLoader(range(5), 2, **options)))


def some_data(rng, size, depth):
    """Its rows are pairs of bits, so that many sources have nearly the same."""

    def bits():
        return torch.tensor(rng.choices([0, 1], k=size))

    def pairs():
        return list(zip(bits(), bits(), strict=True))

    def subset():
        held = rng.choice([list, torch.tensor, np.array])
        return Subset(some_data(rng, 4, depth - 1), held(rng.choices(range(-4, 4), k=size)))

    def concat():
        cut = rng.randrange(1, size)
        return ConcatDataset(some_data(rng, it, depth - 1) for it in (cut, size - cut))

    kinds = [
        pairs,
        lambda: TensorDataset(bits(), bits()),
        lambda: StackDataset(bits(), bits().numpy()),
        lambda: torch.stack([bits(), bits()], 1),
    ]
    if depth:
        kinds += [subset, subset, concat] if size > 1 else [subset]
    return rng.choice(kinds)()


def some_loader(rng):
    data = some_data(rng, 4, 2)
    if rng.random() < 0.1:
        data = {at: data[at] for at in rng.sample(range(4), 4)}
    chosen = rng.choices(range(4), k=rng.randint(1, 4))
    distributed = DistributedSampler(data, 2, rng.randrange(2), seed=rng.randrange(4))
    distributed.set_epoch(rng.randrange(4))
    samplers = [None, chosen, range(2), distributed, SubsetRandomSampler(chosen)]
    samplers += [RandomSampler(data), RandomSampler(data, num_samples=2)]
    if rng.random() < 0.1:
        return DataLoader(data, batch_sampler=[chosen[:1], chosen])
    return DataLoader(
        data, rng.randint(1, 3), False, rng.choice(samplers), drop_last=rng.random() < 0.3
    )


@pytest.mark.parametrize("seed", range(3))
def test_sources_with_other_rows_never_share_a_digest(seed):
    rng, rows_by_digest = random.Random(seed), defaultdict(list)
    for _ in range(3000):
        loader = some_loader(rng)
        in_any_order, in_order = digests.of_source(loader)
        batches = [
            [tuple(map(int, loader.dataset[at])) for at in it] for it in loader.batch_sampler
        ]
        rows_by_digest[in_any_order].append(sorted(chain(*batches)))
        rows_by_digest[in_order].append(batches)
    del rows_by_digest[None]
    assert sum(len(it) > 1 for it in rows_by_digest.values()) > 200
    for first, *others in rows_by_digest.values():
        assert all(it == first for it in others)
