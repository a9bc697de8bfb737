"""Reads and pushes of many tables that cost next to no Python for each."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, chain, pairwise, zip_longest
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from paceline._errors import InvalidArgument

Keys = NDArray[np.int64]

NO_KEYS = np.empty(0, np.int64)


class Values(Protocol):
    """Consecutive float32 in the host's memory, as a tensor may hold them."""

    def data_ptr(self) -> int: ...

    def numel(self) -> int: ...


class Packed(NamedTuple):
    """The keys of several tables end to end, and for a push their values too.

    Reads and pushes take it in place of a dict. A push may name a table more than once.
    """

    tables: Sequence[str] = ()
    counts: Sequence[int] = ()  # Of keys. A dense table has none.
    keys: Keys = NO_KEYS
    values: Sequence[Values] = ()  # For each table.
    factors: Sequence[float] = ()  # Likewise. The library multiplies the values as it copies them.

    @classmethod
    def of(cls, tables: Sequence[str], keys: Sequence[NDArray[Any]]) -> "Packed":
        """Copies the keys. A negative one is the same 64 bits."""
        joined = np.concatenate([NO_KEYS, *keys], axis=None, dtype=np.int64, casting="unsafe")
        return cls(tables, [each.size for each in keys], joined)

    @classmethod
    def dense(cls, tables: Iterable[str]) -> "Packed":
        names = list(tables)
        return cls(names, [0] * len(names))

    @classmethod
    def join(cls, parts: Sequence["Packed"]) -> "Packed":
        """Without their values."""
        keys = [each.keys for each in parts if len(each.keys)] or [NO_KEYS]
        return cls(
            list(chain.from_iterable(each.tables for each in parts)),
            list(chain.from_iterable(each.counts for each in parts)),
            keys[0] if len(keys) == 1 else np.concatenate(keys),
        )

    def places(self) -> Iterator[tuple[int, int, int, int]]:
        """For each table, the address and the size of its keys, and of its values."""
        if sum(self.counts) != self.keys.size or not self.keys.flags.c_contiguous:
            raise InvalidArgument(f"these tables need {sum(self.counts)} consecutive keys")
        address = self.keys.ctypes.data
        for count, values in zip_longest(self.counts, self.values):
            floats = 0 if values is None else values.data_ptr()
            yield address, count, floats, values.numel() if floats else 0
            address += count * NO_KEYS.itemsize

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
