"""Takes the repeats out of a lookup's ids, in the tables that have many."""

import ctypes
from collections.abc import Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from paceline import _native
from paceline._packed import Keys, Packed

MANY_FLOATS = 2**16  # In one table. Below that, a read and a push merge repeats at less cost.
_MOST_KEPT = 4


class Numbered(NamedTuple):
    ids: Packed
    places: dict[int, NDArray[np.int32]]  # By the index of a table: each id's among those.


# By their owner. Ids that were numbered for a prefetch are not numbered again for their read.
_early: WeakKeyDictionary[object, list[tuple[Packed, Numbered]]] = WeakKeyDictionary()


def without_repeats(
    ids: Packed, dims: Mapping[str, int], owner: object, is_early: bool
) -> Numbered:
    many = [at for at, it in enumerate(ids.tables) if ids.counts[at] * dims[it] > MANY_FLOATS]
    if not many:
        return Numbered(ids, {})
    kept = _early.get(owner, [])
    for at, (given, numbered) in enumerate(() if is_early else kept):
        if given.is_same(ids):
            _early[owner] = kept[:at] + kept[at + 1 :]
            return numbered
    keys, places = ids.split(), {}
    for at in many:
        keys[at], places[at] = _numbered(keys[at])
    numbered = Numbered(Packed.of(ids.tables, keys), places)
    if is_early:
        _early[owner] = [*kept, (ids, numbered)][-_MOST_KEPT:]
    return numbered


def _numbered(keys: Keys) -> tuple[Keys, NDArray[np.int32]]:
    distinct, places, count = np.empty_like(keys), np.empty(keys.size, np.int32), ctypes.c_size_t()
    results = places.ctypes.data, distinct.ctypes.data, ctypes.byref(count)
    _native.call("number_keys", keys.ctypes.data, keys.size, *results)
    return distinct[: count.value], places
