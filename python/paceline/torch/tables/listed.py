"""Some rows of a table, with their ids."""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

import paceline
from paceline._kept import Reader
from paceline._options import Initializer
from paceline._packed import Keys
from paceline.torch.tables.devices import Floats, unequal

Piece = tuple[Any, Any]  # Ids and their rows, as NumPy arrays.

_PIECE_FLOATS = 2**24


class Listed(NamedTuple):
    """On the host, in float32, and in order of id. The table's other rows are its initial ones."""

    ids: Tensor
    values: Tensor

    @staticmethod
    def empty(dim: int) -> "Listed":
        ids = torch.empty(0, dtype=torch.int64, device="cpu")
        return Listed(ids, torch.empty(0, dim, dtype=torch.float32, device="cpu"))

    @staticmethod
    def joined(parts: Iterable[tuple[Tensor, Tensor]]) -> "Listed":
        """Of an id that comes several times, the last row counts."""
        ids, values = map(torch.cat, zip(*parts, strict=True))
        _, from_end = np.unique(ids.numpy()[::-1], return_index=True)
        places = torch.from_numpy(len(ids) - 1 - from_end)
        return Listed(ids[places], values[places])

    @staticmethod
    def read(version: Any, table: str, dim: int) -> "Listed":
        """All that a snapshot or a served model has written."""
        ids = np.sort(version.keys(table).view(np.int64))
        return Listed(torch.from_numpy(ids), read_in_pieces(version, table, dim, ids))

    def at(self, keys: Keys, table: str, init: Initializer) -> Floats:
        rows = paceline.initial_rows(table, self.values.shape[1], init, keys)
        if len(self.ids):
            known, values = self.ids.numpy(), self.values.numpy()
            places = np.searchsorted(known, keys, side="right") - 1
            found = known[places] == keys
            rows[found] = values[places[found]]
        return rows

    def row(self, key: int) -> Tensor:
        """A view of one that is listed."""
        return self.values[int(torch.searchsorted(self.ids, key))]

    def changes_since(self, before: "Listed", table: str, init: Initializer) -> "Listed":
        """What makes a table with those rows into one with these."""
        ids = torch.from_numpy(np.union1d(before.ids.numpy(), self.ids.numpy()))
        old, new = (torch.from_numpy(it.at(ids.numpy(), table, init)) for it in (before, self))
        differs = unequal(old, new).any(1)
        return Listed(ids[differs], new[differs])

    def pieces(self) -> Iterator[Piece]:
        for piece in slices(*self.values.shape):
            yield self.ids[piece].numpy(), self.values[piece].numpy()


def slices(rows: int, dim: int) -> Iterator[slice]:
    """Of a size that one read or upload may have."""
    step = max(_PIECE_FLOATS // dim, 1)
    return (slice(start, min(start + step, rows)) for start in range(0, rows, step))


def read_in_pieces(reader: Reader, table: str, dim: int, keys: Keys) -> Tensor:
    rows = np.empty((len(keys), dim), np.float32)
    for piece in slices(*rows.shape):
        rows[piece] = reader.read({table: keys[piece]})[table]
    return torch.from_numpy(rows)
