"""What the latest repeatable edits have added, so that another can tell that from steps."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from paceline._conditions import Atom
from paceline._kept import Floats, Reader
from paceline.torch.state.records import LAST_EDIT, Entries, Records, new_mark

_INDEX = "log of repeatable edits"
_MOST_EDITS = 256
_MOST_BYTES = 2**26


class Moves(NamedTuple):
    """Of one table. A dense one is a single row."""

    keys: NDArray[np.int64]
    is_changed: NDArray[np.bool_]
    added: Floats


class _Line(NamedTuple):
    slot: int  # Of the record that has its moves.
    version: int  # That its block began from.
    mark_before: int | None
    mark: int


class EditLog:
    """At one version of the job."""

    def __init__(self, records: Records, snapshot: Reader) -> None:
        self._records, self._snapshot = records, snapshot
        self._mark = records.get(LAST_EDIT, snapshot)
        self._lines = [_Line(*it) for it in records.get(_INDEX, snapshot) or []]

    def has_all_since(self, earlier: "EditLog") -> bool:
        """It lacks named edits, and those that were too many or too large."""
        lines = self._lines_since(earlier)
        marks = [earlier._mark, *(it.mark for it in lines)]
        return marks == [*(it.mark_before for it in lines), self._mark]

    def edits_since(self, earlier: "EditLog") -> Iterator[tuple[int, dict[str, Moves]]]:
        """Each with the version that its block began from."""
        for line in self._lines_since(earlier):
            widths = self._records.get(_record(line.slot), self._snapshot)
            entries = self._records.entries(_record(line.slot), self._snapshot)
            yield line.version, {it: _decode(it, widths[it], entries) for it in widths}

    def atoms(self, version: int, moves: dict[str, Moves]) -> list[Atom]:
        """They add an edit, in place of an old one."""
        records, mark = self._records, new_mark()
        atoms = records.atoms(LAST_EDIT, mark)
        entries = {key: data for it in moves.items() for key, data in _encode(*it).items()}
        size = 1 + sum(map(len, entries.values()))
        if slots := min(_MOST_EDITS, _MOST_BYTES // size):
            slot = (self._lines[-1].slot + 1) % slots if self._lines else 0
            kept = [it for it in self._lines if it.slot != slot]
            atoms += records.atoms(_INDEX, [*kept, _Line(slot, version, self._mark, mark)])
            widths = {table: it.added.shape[1] for table, it in moves.items()}
            atoms += records.atoms(_record(slot), widths, entries)
        return atoms

    def _lines_since(self, earlier: "EditLog") -> list[_Line]:
        known = set(earlier._lines)
        return [it for it in self._lines if it not in known]


def _record(slot: int) -> str:
    return f"repeatable edit {slot}"


def _encode(table: str, moves: Moves) -> Entries:
    return {
        f"keys of {table}": moves.keys.astype("<i8").tobytes(),
        f"bits of {table}": np.packbits(moves.is_changed).tobytes(),
        f"added to {table}": moves.added[moves.is_changed].astype("<f4").tobytes(),
    }


def _decode(table: str, width: int, entries: Entries) -> Moves:
    def array(what: str, dtype: str) -> NDArray[Any]:
        return np.frombuffer(entries[f"{what} {table}"], dtype)

    keys = array("keys of", "<i8")
    bits = np.unpackbits(array("bits of", "u1"), count=len(keys) * width)
    is_changed = bits.astype(bool).reshape(len(keys), width)
    added = np.zeros(is_changed.shape, np.float32)
    added[is_changed] = array("added to", "<f4")
    return Moves(keys, is_changed, added)
