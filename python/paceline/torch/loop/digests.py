"""Texts by which a restart knows its data again. Data that they cannot prove has none."""

import base64
import bisect
import math
import operator
import sys
from collections import defaultdict, deque
from contextlib import suppress
from typing import Any, NamedTuple

from torch.utils.data import (
    BatchSampler,
    ConcatDataset,
    DataLoader,
    DistributedSampler,
    RandomSampler,
    SequentialSampler,
    StackDataset,
    Subset,
    SubsetRandomSampler,
    TensorDataset,
    default_collate,
    default_convert,
)

from paceline.torch.loop.hashes import ARRAYS, Hasher, joined
from paceline.torch.loop.sizes import is_bar

_SEQUENCES = list, tuple, range, deque


class Digests(NamedTuple):
    """A row is what a loader takes from its data set. Of any other source, it is a whole batch."""

    in_any_order: str | None = None  # Of its rows.
    in_order: str | None = None  # Of its batches, unless the loader shuffles them.


class _Order(NamedTuple):
    positions: list[Any]  # In the data set.
    batching: object = None
    is_shuffled: bool = False


def of_batch(batch: Any, hasher: Hasher | None = None) -> str | None:
    """None if it holds anything but plain values, arrays, tensors and containers of those.

    The batches of one loop share a hasher, which bounds their cost together.
    """
    with suppress(Exception):  # Also if it has no plain bytes, as a sparse or nested tensor.
        return _text((hasher or Hasher()).of_value(batch))
    return None


def of_source(batches: Any) -> Digests:
    """Of one that begins afresh. It loads nothing, and draws no random number."""
    if is_bar(batches):
        return of_source(batches.iterable)
    if type(batches) is range:
        return Digests(of_batch(batches), of_batch(batches))
    hasher = Hasher()
    with suppress(Exception):
        if isinstance(batches, DataLoader):
            data, order = batches.dataset, _order_of_loader(batches, hasher)
        else:
            order = _Order(_listed(range(len(batches)), hasher))
            data = batches.tolist() if _is_series(batches) else batches
        rows = _rows_of(data, order.positions, hasher)
        in_order = (
            None if order.is_shuffled else _text(joined(f"batches of {order.batching}", rows))
        )
        return Digests(_text(joined("in any order", sorted(rows))), in_order)
    return Digests()


def _order_of_loader(loader: Any, hasher: Hasher) -> _Order:
    if loader.collate_fn not in (default_collate, default_convert):  # It may fetch the data.
        raise TypeError(loader.collate_fn)
    sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
    if type(sampler) is BatchSampler:
        positions, _, is_shuffled = _order_of(sampler.sampler, hasher)
        dropped = len(positions) % sampler.batch_size if sampler.drop_last else 0
        if dropped and is_shuffled:
            raise ValueError("chance picks the rows")
        order = _Order(positions[: len(positions) - dropped], sampler.batch_size, is_shuffled)
    elif loader.batch_sampler is None:
        order = _order_of(sampler, hasher)
    else:
        groups = [_listed(it, hasher) for it in _listed(sampler, hasher)]
        order = _Order([it for group in groups for it in group], list(map(len, groups)))
    return order._replace(is_shuffled=order.is_shuffled or not loader.in_order)


def _order_of(sampler: Any, hasher: Hasher) -> _Order:
    kind = type(sampler)
    if kind is SequentialSampler:
        return _Order(_listed(range(len(sampler)), hasher))
    if kind is DistributedSampler:  # It shuffles the whole data set, by a seed of its own.
        hasher.spend(values=len(sampler) + len(sampler.dataset) // 8)
        return _Order(list(sampler))
    if kind is SubsetRandomSampler:
        return _Order(_listed(sampler.indices, hasher), is_shuffled=True)
    if kind is RandomSampler:
        if sampler.replacement or len(sampler) != len(sampler.data_source):
            raise ValueError("chance picks the rows")
        return _Order(_listed(range(len(sampler)), hasher), is_shuffled=True)
    return _Order(_listed(sampler, hasher))


def _listed(positions: Any, hasher: Hasher) -> list[Any]:
    if type(positions) not in (*_SEQUENCES, *ARRAYS):
        raise TypeError(type(positions))
    hasher.spend(values=1 + math.prod(getattr(positions, "shape", [len(positions)])))
    return list(positions.tolist() if type(positions) in ARRAYS else positions)


def _rows_of(data: Any, positions: list[Any], hasher: Hasher) -> list[bytes]:
    """A hash of data[it] for each position. A subclass may give other rows than it holds."""
    kind = type(data)
    if kind in ARRAYS:
        return hasher.of_rows(data, positions)
    if kind in (*_SEQUENCES, dict) or _is_series(data):
        hasher.spend(values=3 * len(positions) if _is_series(data) else 0)  # It is slow to index.
        data = _indexable(data, hasher)
        return [hasher.of_value(data[it]) for it in positions]
    hasher.spend(values=len(positions))
    if kind is Subset:
        return _rows_of(data.dataset, _picked(_indexable(data.indices, hasher), positions), hasher)
    if kind is ConcatDataset:
        return _rows_of_concat(data, positions, hasher)
    if kind not in (TensorDataset, StackDataset):
        raise TypeError(kind)
    parts = data.tensors if kind is TensorDataset else data.datasets
    named = parts if isinstance(parts, dict) else dict(enumerate(parts))
    columns = [_rows_of(it, positions, hasher) for it in named.values()]
    names = hasher.of_value([*named]).hex()
    return [joined(names, row) for row in zip(*columns, strict=True)]


def _indexable(data: Any, hasher: Hasher) -> Any:
    """A deque walks to each item."""
    return _listed(data, hasher) if type(data) is deque else data


def _picked(indices: Any, positions: list[Any]) -> list[Any]:
    if type(indices) in ARRAYS and indices.ndim == 1:
        return list(indices[list(map(operator.index, positions))].tolist())
    if type(indices) not in _SEQUENCES:
        raise TypeError(type(indices))
    return [indices[it] for it in positions]


def _rows_of_concat(data: Any, positions: list[Any], hasher: Hasher) -> list[bytes]:
    starts = [0, *data.cumulative_sizes]
    parts, wanted = [], defaultdict(list)
    for position in map(range(len(data)).__getitem__, positions):
        parts.append(part := bisect.bisect_right(starts, position) - 1)
        wanted[part].append(position - starts[part])
    rows = {at: iter(_rows_of(data.datasets[at], it, hasher)) for at, it in wanted.items()}
    return [next(rows[it]) for it in parts]


def _is_series(data: Any) -> bool:
    return "pandas" in sys.modules and type(data) is sys.modules["pandas"].Series


def _text(digest: bytes) -> str:
    return base64.b85encode(digest[:16]).decode()
