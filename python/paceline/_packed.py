"""Reads and pushes of many tables that cost next to no Python for each."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate, chain, pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from paceline._errors import InvalidArgument

Keys = NDArray[np.int64]

_NO_KEYS = np.empty(0, np.int64)


class Packed(NamedTuple):
    """The keys of several tables end to end, and for a push their values too.

    Reads and pushes take it in place of a dict. A push may name a table more than once.
    """

    tables: Sequence[str] = ()
    counts: Sequence[int] = ()  # Of keys. A dense table has none.
    keys: Keys = _NO_KEYS
    values: NDArray[np.float32] | None = None

    @classmethod
    def of(cls, tables: Sequence[str], keys: Sequence[NDArray[Any]]) -> "Packed":
        """Copies the keys. A negative one is the same 64 bits."""
        joined = np.concatenate([_NO_KEYS, *keys], axis=None, dtype=np.int64, casting="unsafe")
        return cls(tables, [each.size for each in keys], joined)

    @classmethod
    def dense(cls, tables: Iterable[str]) -> "Packed":
        names = list(tables)
        return cls(names, [0] * len(names))

    @classmethod
    def join(cls, parts: Sequence["Packed"]) -> "Packed":
        """Without their values."""
        return cls(
            list(chain.from_iterable(each.tables for each in parts)),
            list(chain.from_iterable(each.counts for each in parts)),
            np.concatenate([_NO_KEYS, *(each.keys for each in parts)]),
        )

    def places(self, dims: Sequence[int], sizes: Sequence[int]) -> NDArray[np.int64]:
        """For each table, the address and the size of its keys, and of its values."""
        places, counts = np.zeros((len(dims), 4), np.int64), np.array(self.counts, np.int64)
        places[:, 0], places[:, 1] = _addresses(self.keys, counts), counts
        if self.values is not None:
            floats = counts * np.array(dims, np.int64) + np.array(sizes, np.int64)
            places[:, 2], places[:, 3] = _addresses(self.values, floats), floats
        return places

    def split(self) -> list[Keys]:
        return [self.keys[start:end] for start, end in pairwise(accumulate([0, *self.counts]))]

    def by_table(self) -> Mapping[str, Keys]:
        parts: dict[str, list[Keys]] = {}
        for table, keys in zip(self.tables, self.split(), strict=True):
            parts.setdefault(table, []).append(keys)
        return {table: np.concatenate(keys) for table, keys in parts.items()}

    def merged(self) -> "Packed":
        """With each table once, as a read needs."""
        if len(set(self.tables)) == len(self.tables):
            return self
        by_table = self.by_table()
        return Packed.of(list(by_table), list(by_table.values()))


def _addresses(array: NDArray[Any], sizes: NDArray[np.int64]) -> NDArray[np.int64]:
    if sizes.sum() != array.size:
        raise InvalidArgument(f"these tables need {sizes.sum()} numbers, not {array.size}")
    starts: NDArray[np.int64] = array.itemsize * (sizes.cumsum() - sizes)
    return starts + int(array.ctypes.data)
