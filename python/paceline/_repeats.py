"""Takes the repeats out of a read's ids, in the tables that have many."""

import ctypes
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from paceline import _native
from paceline._packed import Keys, Packed

MANY_FLOATS = 2**16  # In one table. Below that, a read and a push merge repeats at less cost.
_MOST_KEPT = 4

# For each table it gives the distinct keys, and each key's place among those as int32.
Numbering = Callable[[Sequence[tuple[str, Keys]]], Sequence[tuple[Keys, Any]]]


class Numbered(NamedTuple):
    ids: Packed
    places: dict[int, Any]  # By the index of a table.


# By their owner. Ids that were numbered for a prefetch are not numbered again for their read.
_early: WeakKeyDictionary[object, list[tuple[Packed, Numbered]]] = WeakKeyDictionary()


def without_repeats(
    ids: Packed, dims: Sequence[int], number: Numbering, owner: object, is_early: bool
) -> Numbered:
    many = [at for at, dim in enumerate(dims) if ids.counts[at] * dim > MANY_FLOATS]
    if not many:
        return Numbered(ids, {})
    kept = _early.get(owner, [])
    for at, (given, numbered) in enumerate(() if is_early else kept):
        if given.is_same(ids):
            _early[owner] = kept[:at] + kept[at + 1 :]
            return numbered
    keys, places = ids.split(), {}
    for at, found in zip(many, number([(ids.tables[at], keys[at]) for at in many]), strict=True):
        keys[at], places[at] = found
    numbered = Numbered(Packed.of(ids.tables, keys), places)
    if is_early:
        _early[owner] = [*kept, (ids, numbered)][-_MOST_KEPT:]
    return numbered


def by_hashing(
    shards: int, tables: Sequence[tuple[str, Keys]]
) -> list[tuple[Keys, NDArray[np.int32]]]:
    """The keys come shard by shard, so that the library need not move their rows."""
    return [_numbered(keys, table, shards) for table, keys in tables]


def _numbered(keys: Keys, table: str, shards: int) -> tuple[Keys, NDArray[np.int32]]:
    distinct, places, count = np.empty_like(keys), np.empty(keys.size, np.int32), ctypes.c_size_t()
    results = places.ctypes.data, distinct.ctypes.data, ctypes.byref(count)
    _native.call("number_keys", table.encode(), shards, keys.ctypes.data, keys.size, *results)
    return distinct[: count.value], places
