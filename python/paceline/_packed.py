"""Reads and pushes of many tables that cost next to no Python for each."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate, chain, pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Keys = NDArray[np.int64]

_NO_KEYS = np.empty(0, np.int64)
_FEW_KEYS = 4096


class Values(NamedTuple):
    """Float32s in one piece of memory. A push copies them, and multiplies them on the way."""

    address: int
    size: int
    factor: float
    owner: object


class Packed(NamedTuple):
    """The keys of several tables end to end, and for a push their values too.

    Reads and pushes take it in place of a dict. A push may name a table more than once.
    """

    tables: Sequence[str] = ()
    counts: Sequence[int] = ()  # Of keys. A dense table has none.
    keys: Keys = _NO_KEYS
    values: Sequence[Values] = ()  # One for each table.
    is_lent: bool = False  # Nothing will change the values, so a push may send them as they lie.

    @classmethod
    def of(cls, tables: Sequence[str], keys: Sequence[NDArray[Any]]) -> "Packed":
        """Copies the keys. A negative one is the same 64 bits."""
        if len(keys) == 1:  # As for each of a model's embeddings.
            return cls(tables, [keys[0].size], keys[0].astype(np.int64, "C").ravel())
        joined = np.concatenate([_NO_KEYS, *keys], axis=None, dtype=np.int64, casting="unsafe")
        return cls(tables, [each.size for each in keys], joined)

    @classmethod
    def dense(cls, tables: Iterable[str]) -> "Packed":
        names = list(tables)
        return cls(names, [0] * len(names))

    @classmethod
    def join(cls, parts: Sequence["Packed"]) -> "Packed":
        """Without their values."""
        if len(parts) == 1 and not parts[0].values:
            return parts[0]
        keyed = [each.keys for each in parts if each.keys.size] or [_NO_KEYS]
        return cls(
            list(chain.from_iterable(each.tables for each in parts)),
            list(chain.from_iterable(each.counts for each in parts)),
            np.concatenate(keyed) if keyed[1:] else np.ascontiguousarray(keyed[0]),
        )

    def places(self) -> list[Sequence[int]]:
        """The addresses and the sizes of the tables' keys, and of their values if they have any."""
        assert sum(self.counts) == self.keys.size
        starts = list(accumulate([8 * it for it in self.counts], initial=self.keys.ctypes.data))
        return [starts[:-1], self.counts, *list(zip(*self.values, strict=True))[:2]]

    def is_same(self, other: "Packed") -> bool:
        """Of their keys. Those of two batches mostly differ at once."""
        first, others = self.keys[:_FEW_KEYS].tobytes(), other.keys[:_FEW_KEYS].tobytes()
        if self.counts != other.counts or self.tables != other.tables or first != others:
            return False
        return self.keys.size <= _FEW_KEYS or np.array_equal(self.keys, other.keys)

    def split(self) -> list[Keys]:
        if len(self.counts) == 1:
            return [self.keys]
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
