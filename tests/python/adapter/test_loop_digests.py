"""A digest tells other data, or says that it cannot. No batch makes it fail."""

import dataclasses
from collections import UserDict, UserList, deque
from pathlib import Path

import numpy as np
import pytest
import torch
from torch.nn.utils.rnn import pad_sequence
from torch.utils.data import ConcatDataset, DataLoader, Subset, TensorDataset

from paceline.torch.loop import digests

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


def padded(order):
    rows = [torch.full((1 + it % 70,), it + 1) for it in order.tolist()]
    return [pad_sequence(rows[at : at + 3], batch_first=True) for at in range(0, len(rows), 3)]


@pytest.mark.parametrize(
    "make",
    [
        lambda order: DataLoader([(it, str(it), it / 2, 2 ** (it % 70)) for it in order.tolist()]),
        lambda order: DataLoader([{"x": it.repeat(3), "y": it, "z": it.numpy()} for it in order]),
        lambda order: DataLoader(TensorDataset(order[:, None].expand(-1, 1000))),
        lambda order: DataLoader(Subset(TensorDataset(order), range(len(order)))),
        lambda order: DataLoader(Subset(Subset(list(range(6000)), range(1, 6000)), order)),
        lambda order: order.repeat_interleave(20).tolist(),
        padded,
    ],
)
def test_a_large_source_is_known_in_any_order(make):
    first, again = (digests.of_source(make(torch.randperm(5000))) for _ in range(2))
    assert first == again != digests.of_source(make(torch.arange(1, 5001)))


def test_data_that_it_does_not_read_has_no_digest(tmp_path):
    mapped = np.memmap(tmp_path / "holes", np.uint8, "w+", shape=(2**19, 2**10))
    for data in mapped, torch.from_numpy(mapped), [0] * 2**21, ConcatDataset([UserList([1])]):
        assert digests.of_source(DataLoader(data)) is None
    assert digests.of_source(DataLoader(Subset(mapped, [1, 2]))) is not None
