"""Reads and pushes of many tables that cost next to no Python for each."""

import struct
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate, pairwise, repeat
from operator import add, mul
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from paceline._errors import InvalidArgument

Keys = NDArray[np.int64]

_NO_KEYS = np.empty(0, np.int64)


class Run(NamedTuple):
    """The float32 values of so many tables, end to end. A push copies them times the factor."""

    tables: int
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
    values: Sequence[Run] | None = None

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
        """Without their values. It may share the keys of a part."""
        tables: list[str] = []
        counts: list[int] = []
        for each in parts:
            tables += each.tables
            counts += each.counts
        keys = [each.keys for each in parts if each.keys.size] or [_NO_KEYS]
        return cls(tables, counts, keys[0] if len(keys) == 1 else np.concatenate(keys))

    def columns(self, dims: Sequence[int], sizes: Sequence[int]) -> Sequence[Sequence[int]]:
        """The addresses and the sizes of the tables' keys, and of their values if any."""
        keys = _addresses(self.keys.ctypes.data, self.keys.size, 8, self.counts)
        if self.values is None:
            return keys, self.counts
        floats = list(map(add, map(mul, self.counts, dims), sizes))
        starts: list[int] = []
        for tables, address, size, _, _ in self.values:
            own = floats[len(starts) : len(starts) + tables]
            starts += [address] if own == [size] else _addresses(address, size, 4, own)
        return keys, self.counts, starts, floats

    def factors(self) -> bytes:
        """A float32 for each table."""
        factors = [run.factor for run in self.values or () for _ in range(run.tables)]
        return struct.pack(f"{len(self.tables)}f", *factors)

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


def _addresses(start: int, size: int, item_bytes: int, sizes: Sequence[int]) -> list[int]:
    """Not with NumPy, each of whose functions is slow the first time after a step's compute."""
    if sum(sizes) != size:
        raise InvalidArgument(f"these tables need {sum(sizes)} numbers, not {size}")
    return list(accumulate(map(mul, sizes, repeat(item_bytes)), initial=start))[:-1]
