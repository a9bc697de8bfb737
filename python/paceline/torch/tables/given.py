"""The starting rows that convert(values=...) has given a table on the meta device."""

import zlib
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch.tables.devices import on_host, to_host

Pieces = Iterable[tuple[Any, Any]]


class Given:
    """They are read only when they are needed, since they may not fit in memory."""

    def __init__(self, pieces: Pieces | None) -> None:
        self._pieces = pieces
        self._checksum: int | None = None  # Once they have been read to the end.

    @property
    def has_checksum(self) -> bool:
        return self._checksum is not None or self._pieces is not None

    def checksum(self, table: str, count: int) -> int:
        if self._checksum is None:
            deque(self.take(table, 0, count), maxlen=0)
        assert self._checksum is not None
        return self._checksum

    def take(self, table: str, first: int, count: int) -> Iterator[tuple[Tensor, Tensor]]:
        """Those from id `first` on. What is left of an iterator would make a table with gaps."""
        if (pieces := self._pieces) is None:
            raise InvalidArgument(
                f"an earlier optimizer has used the values of {table}, or part of them, or they "
                "were left out when the model was pickled. Make the model again, and convert it "
                "with a new iterator"
            )
        if isinstance(pieces, Iterator):
            self._pieces = None
        checksum = 0
        for given_ids, given_rows in pieces:
            ids = on_host([torch.as_tensor(given_ids)])[0].long()
            if len(ids) and not 0 <= ids.min() <= ids.max() < count:
                raise InvalidArgument(f"the values of {table} have ids beyond its {count} rows")
            rows = torch.from_numpy(to_host([torch.as_tensor(given_rows)])[0])
            checksum += checksum_of(ids, rows)
            yield (ids[ids >= first], rows[ids >= first]) if first else (ids, rows)
        self._checksum = checksum

    def __deepcopy__(self, _: object) -> "Given":
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return Given, (self._pieces if isinstance(self._pieces, list | tuple) else None,)


def checksum_of(ids: Tensor, rows: Tensor) -> int:
    """A sum over the rows, so neither their order nor their pieces matter. Jobs store it."""
    seeds = (ids ^ (ids >> 32)).flatten().tolist()
    return sum(map(zlib.crc32, rows.contiguous().numpy(), seeds))
