"""Numbers by which a restart knows its data again. Each is a sum over rows, in any order."""

import dataclasses
import hashlib
import math
import sys
from collections import UserDict, defaultdict, deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain, islice
from pathlib import PurePath
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import ConcatDataset, DataLoader, StackDataset, Subset, TensorDataset

from paceline.torch.loop.sizes import is_bar

_ELEMENTS, _MEMBERS = 2**22, 2**12  # That are taken at a time.
# These count with their places, and all in their row's sum. So zeros that pad a row do not count.
_COLUMNS = np.unique((1.3 ** np.arange(80)).astype(np.int64)) - 1
_DEEPEST = 8
_MOST_BYTES, _MOST_VALUES = 2**28, 2**20
_HELD: Any = list | tuple | range | deque | Tensor | np.ndarray
_COLLECTIONS: tuple[type, ...] = (
    set,
    frozenset,
    dict,
    type({}.keys()),
    type({}.values()),
    type({}.items()),
)
_MASK = 2**64 - 1
_INTEGERS = {1: torch.int8, 2: torch.int16, 4: torch.int32}


class _Budget:
    """Larger data has no digest. A sample could take other data for the same."""

    def __init__(self) -> None:
        self._bytes = self._values = 0

    def spend(self, size: int = 0, values: int = 0) -> None:
        self._bytes += size
        self._values += values
        if self._bytes > _MOST_BYTES or self._values > _MOST_VALUES:
            raise OverflowError


def of_batch(batch: Any) -> int | None:
    """None if it holds anything but plain values, arrays, tensors and containers of those."""
    with suppress(Exception):  # Also if it has no plain bytes, as a sparse or nested tensor.
        return _of_values([batch], _Budget()) & _MASK
    return None


def of_source(batches: Any) -> int | None:
    """Of one that begins afresh. It loads nothing, and does not depend on a loader's shuffle."""
    if is_bar(batches):
        return of_source(batches.iterable)
    budget = _Budget()
    with suppress(Exception):
        if not isinstance(batches, DataLoader):
            return _of_data(batches, budget) & _MASK
        order: Any = batches.sampler if batches.batch_sampler is None else batches.batch_sampler
        order = getattr(order, "sampler", order)
        if hasattr(order, "indices"):
            return _of_data(Subset(batches.dataset, order.indices), budget) & _MASK
        chosen = _of_data(order, budget) if isinstance(order, _HELD) else 0
        return (_of_data(batches.dataset, budget) + chosen) & _MASK
    return None


def _of_data(data: Any, budget: _Budget) -> int:
    if isinstance(data, Subset):
        return _of_data(data.indices, budget) + _of_chosen(data.dataset, data.indices, budget)
    if isinstance(data, ConcatDataset | StackDataset):
        parts = data.datasets.values() if isinstance(data.datasets, dict) else data.datasets
        return sum(_of_data(it, budget) for it in parts)
    if type(data) in _COLLECTIONS:
        return _of_values(data, budget)
    if (pandas := sys.modules.get("pandas")) and isinstance(data, pandas.Series):
        return _of_values(data, budget)
    data = getattr(data, "tensors", data) if isinstance(data, TensorDataset) else data
    if not isinstance(data, _HELD):
        raise TypeError(type(data))
    return _of_values([data], budget)


def _of_chosen(data: Any, indices: Any, budget: _Budget) -> int:
    """So that each of many small subsets does not read all the data."""
    if type(data) is TensorDataset:
        return sum(_of_chosen(it, indices, budget) for it in data.tensors)
    if type(data) in (list, tuple):
        return _of_values((data[it] for it in indices), budget)
    if type(data) in (Tensor, np.ndarray, np.memmap) and data[:1].nbytes <= _MOST_BYTES:
        budget.spend(values=len(indices))
        parts = _chunks(map(int, indices), _rows_at_a_time(data))
        return sum(_of_values([data[it]], budget) for it in parts)
    return _of_data(data, budget)


def _of_values(values: Iterable[Any], budget: _Budget, depth: int = 0) -> int:
    total = 0
    for chunk in _chunks(values, _MEMBERS):
        budget.spend(values=len(chunk))
        for kind in (kinds := set(map(type, chunk))):
            alike = chunk if len(kinds) == 1 else [it for it in chunk if type(it) is kind]
            total += _of_alike(alike, budget, depth)
    return total


def _of_alike(values: list[Any], budget: _Budget, depth: int) -> int:
    first = values[0]
    if isinstance(first, Tensor):
        budget.spend(sum(it.nbytes for it in values))
        return sum(map(_of_tensor, _blocks(values)))
    if isinstance(first, np.ndarray | np.generic) and not any(it.dtype.hasobject for it in values):
        budget.spend(sum(it.nbytes for it in values))
        return sum(map(_of_array, _blocks(map(np.asarray, values))))
    if isinstance(first, float):
        return _of_array(np.array(values, np.float64))
    if isinstance(first, int):
        return int(_mixed(np.array([it & _MASK for it in values], np.uint64)).sum())
    if isinstance(first, str | bytes):
        budget.spend(sum(map(len, values)))
    if isinstance(first, str | bytes | PurePath | None):
        return sum(map(_of_text, values))
    if depth == _DEEPEST:
        raise RecursionError
    return _of_values(chain.from_iterable(map(_members_of, values)), budget, depth + 1)


def _members_of(value: Any) -> Any:
    kind: Any
    for kind in tuple, list, deque:
        if isinstance(value, kind):  # A subclass's own methods may load examples.
            return kind.__iter__(value)
    if isinstance(value, dict | UserDict):
        return value.values()
    if isinstance(value, SimpleNamespace):
        return vars(value).values()
    if dataclasses.is_dataclass(value):
        return [getattr(value, it.name, None) for it in dataclasses.fields(value)]
    if isinstance(value, np.ndarray):
        return value.ravel()
    if isinstance(value, range):
        return chain(_spaced(value[:-1], _MEMBERS), value[-1:])
    raise TypeError(type(value))


def _of_text(value: Any) -> int:
    text = value if isinstance(value, bytes) else ascii(value).encode()
    return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest(), "little")


def _blocks(arrays: Iterable[Any]) -> Iterator[Any]:
    """The rows of tensors or arrays. Small ones are joined, and large ones are cut."""
    small = defaultdict(list)
    for array in arrays:
        if math.prod(shape := array.shape) <= _ELEMENTS // _MEMBERS:
            small[shape, array.dtype, getattr(array, "device", None)].append(array)
        else:
            count = _rows_at_a_time(array)
            yield from (array[at : at + count] for at in range(0, len(array), count))
    for (shape, *_), alike in small.items():
        library: Any = torch if isinstance(alike[0], Tensor) else np
        yield library.concatenate(alike) if shape else library.stack(alike)


def _rows_at_a_time(array: Any) -> int:
    return int(_ELEMENTS // max(math.prod(array.shape[1:]), 1) + 1)


def _of_tensor(tensor: Tensor) -> int:
    rows = _rows_of(tensor.detach()).contiguous()
    rows = rows.view(_INTEGERS.get(rows.itemsize, torch.int64))
    return _of_rows(_columns_of(rows).cpu().numpy(), rows.sum(1, dtype=rows.dtype).cpu().numpy())


def _of_array(array: Any) -> int:
    rows = np.ascontiguousarray(_rows_of(array))
    rows = rows.view(f"i{math.gcd(rows.itemsize, 4)}")
    return _of_rows(_columns_of(rows), rows.sum(1, rows.dtype))


def _rows_of(array: Any) -> Any:
    return array.reshape(len(array), math.prod(array.shape[1:]))


def _columns_of(rows: Any) -> Any:
    return rows[:, _COLUMNS[: _COLUMNS.searchsorted(rows.shape[1])]]


def _of_rows(columns: Any, sums: Any) -> int:
    weights = _mixed(np.arange(1, columns.shape[1] + 1, dtype=np.uint64)) | np.uint64(1)
    return int(_mixed(columns.astype(np.uint64) @ weights + _mixed(sums.astype(np.uint64))).sum())


def _mixed(numbers: Any) -> Any:
    """SplitMix64."""
    numbers = numbers + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        numbers = (numbers ^ (numbers >> np.uint64(shift))) * np.uint64(factor)
    return numbers


def _spaced(members: range, most: int) -> range:
    return members[:: -(-len(members) // most)] if len(members) > most else members


def _chunks(values: Iterable[Any], size: int) -> Iterator[list[Any]]:
    values = iter(values)
    while chunk := list(islice(values, size)):
        yield chunk
