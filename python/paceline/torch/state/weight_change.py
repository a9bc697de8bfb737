"""The part of an edit that is weights."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from paceline._conditions import Atom
from paceline._kept import Floats, Reader

PLAIN_ASSIGNMENTS = ""  # As a Condition's watched name.


class Change(NamedTuple):
    """Of one table."""

    table: str
    keys: Any  # None for a dense table.
    values: Floats

    def read(self, snapshot: Reader) -> Floats:
        return snapshot.read({self.table: self.keys})[self.table].reshape(self.values.shape)

    def atom(self, values: Floats) -> Atom:
        values = values.reshape(self.values.shape)
        return self.table, values if self.keys is None else (self.keys, values)


def weights_in(atoms: list[Atom]) -> Iterator[Change]:
    for table, update in filter(is_of_weights, atoms):
        keys, values = update if isinstance(update, tuple) else (None, update)
        yield Change(table, keys, values)


def is_of_weights(atom: Atom) -> bool:
    """The others are records, which are written whole."""
    return not atom[0].startswith("paceline.")
