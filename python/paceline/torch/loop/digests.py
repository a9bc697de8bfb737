"""Numbers by which a restart knows its data again. Each is a sum over rows, in any order."""

import dataclasses
import hashlib
import math
from collections import UserDict, deque
from collections.abc import Iterable
from contextlib import suppress
from pathlib import PurePath
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import DataLoader, Subset, TensorDataset

from paceline.torch.loop.sizes import is_bar

# Of larger data, evenly spaced parts stand for the whole. Another order then looks like other data.
_MOST_ELEMENTS, _MOST_ATOMS, _MOST_MEMBERS, _MOST_EXAMPLES = 2**22, 2**16, 2**12, 2**8
_MOST_COLUMNS = 32  # That count with their places. All count in their row's sum.
_DEEPEST = 8
_ATOM = int | float | str | bytes | PurePath | None
_INTEGERS = {1: torch.int8, 2: torch.int16, 4: torch.int32}


def of_batch(batch: Any) -> int | None:
    """None if it holds anything but plain values, arrays, tensors and containers of those."""
    return _of_value(batch, _MOST_MEMBERS)


def of_source(batches: Any) -> int | None:
    """Of one that begins afresh. It loads nothing, and does not depend on a loader's shuffle."""
    if is_bar(batches):
        return of_source(batches.iterable)
    if not isinstance(batches, DataLoader):
        return _of_data(batches, _MOST_MEMBERS)
    order = batches.sampler if batches.batch_sampler is None else batches.batch_sampler
    order = getattr(order, "sampler", order)
    chosen = _of_data(getattr(order, "indices", order), _MOST_MEMBERS)
    return _sum([_of_data(batches.dataset, _MOST_EXAMPLES), chosen])


def _of_data(data: Any, most: int) -> int | None:
    if isinstance(data, Subset):
        return _sum([_of_data(data.dataset, most), _of_data(data.indices, most)])
    data = data.tensors if isinstance(data, TensorDataset) else data
    is_held = isinstance(data, list | tuple | range | deque | Tensor | np.ndarray)
    return _of_value(data, most) if is_held else 0


def _of_value(value: Any, most: int, depth: int = 0) -> int | None:
    if isinstance(value, _ATOM):
        text = value if isinstance(value, bytes) else ascii(value).encode()
        return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest(), "little")
    with suppress(Exception):  # It has no plain bytes, as a sparse or nested tensor.
        if isinstance(value, Tensor):
            return _of_tensor(value.detach())
        if isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
            return _of_array(np.asarray(value))
    if depth == _DEEPEST or (members := _members_of(value)) is None:
        return None
    limit = _MOST_ATOMS if len(members) and isinstance(members[0], _ATOM) else most
    return _sum(_of_value(it, most, depth + 1) for it in _spaced(members, limit))


def _members_of(value: Any) -> Any:
    if isinstance(value, dict | UserDict):
        return list(value.values())
    if isinstance(value, SimpleNamespace):
        return list(vars(value).values())
    if dataclasses.is_dataclass(value):
        return [getattr(value, it.name, None) for it in dataclasses.fields(value)]
    if isinstance(value, np.ndarray):
        return value.ravel()
    if isinstance(value, deque):
        return list(value)
    return value if isinstance(value, list | tuple | range) else None


def _of_tensor(tensor: Tensor) -> int:
    rows = _rows_of(tensor).contiguous()
    rows = rows.view(_INTEGERS.get(rows.itemsize, torch.int64))
    columns, sums = _spaced(rows.T, _MOST_COLUMNS).T, rows.sum(1, dtype=rows.dtype)
    return _of_rows(columns.cpu().numpy(), sums.cpu().numpy())


def _of_array(array: Any) -> int:
    rows = np.ascontiguousarray(_rows_of(array))
    rows = rows.view(f"i{math.gcd(rows.itemsize, 4)}")
    return _of_rows(_spaced(rows.T, _MOST_COLUMNS).T, rows.sum(1, rows.dtype))


def _rows_of(array: Any) -> Any:
    width = math.prod(array.shape[1:])
    rows = _spaced(array if array.ndim else array[None], _MOST_ELEMENTS // max(width, 1) + 1)
    return rows.reshape(len(rows), width)


def _of_rows(columns: Any, sums: Any) -> int:
    weights = _mixed(np.arange(1, columns.shape[1] + 1, dtype=np.uint64)) | np.uint64(1)
    return int(_mixed(columns.astype(np.uint64) @ weights + _mixed(sums.astype(np.uint64))).sum())


def _mixed(numbers: Any) -> Any:
    """SplitMix64."""
    numbers = numbers + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        numbers = (numbers ^ (numbers >> np.uint64(shift))) * np.uint64(factor)
    return numbers


def _spaced(members: Any, most: int) -> Any:
    return members[:: -(-len(members) // most)] if len(members) > most else members


def _sum(digests: Iterable[int | None]) -> int | None:
    total = 0
    for each in digests:
        if each is None:
            return None
        total += each
    return total % 2**64
