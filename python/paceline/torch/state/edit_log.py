"""What the latest repeatable edits have added, so that another can tell that from steps."""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from paceline._conditions import Atom
from paceline._kept import Floats, Reader
from paceline.torch.state.edits import new_mark
from paceline.torch.state.records import LAST_EDIT, Entries, Records

_INDEX = "log of repeatable edits"
_MOST_EDITS = 256
_MOST_BYTES = 2**26


class Moves(NamedTuple):
    """Of one table. A dense one is a single row."""

    keys: NDArray[np.int64]
    is_changed: NDArray[np.bool_]
    added: Floats


class _Line(NamedTuple):
    slot: int | None  # Of the record that has its moves, while one does.
    version: int  # That its block began from.


class EditLog:
    """At one version of the job."""

    def __init__(self, records: Records, snapshot: Reader) -> None:
        self._records, self._snapshot = records, snapshot
        index, mark = records.get(_INDEX, snapshot) or {}, records.get(LAST_EDIT, snapshot)
        self._count: int = index.get("count", 0)
        self._lines = [_Line(*it) for it in index.get("lines", [])]
        self._latest: dict[str, int] = index.get(
            "tables", {}
        )  # The count after each one's last edit.
        # The mark of the latest named edit.
        self.named: int | None = index.get("named") if mark == index.get("mark") else mark

    def tables_since(self, earlier: "EditLog") -> set[str]:
        return {table for table, count in self._latest.items() if count > earlier._count}

    def edits_since(self, earlier: "EditLog") -> Iterator[tuple[float, dict[str, Moves] | None]]:
        """Each with the version that its block began from. Old and large ones lack their moves."""
        forgotten = self._count - earlier._count - len(self._lines)
        if forgotten > 0:
            yield math.inf, None
        for slot, version in self._lines[max(-forgotten, 0) :]:
            yield version, None if slot is None else self._moves_in(slot)

    def atoms(self, version: int, moves: dict[str, Moves]) -> list[Atom]:
        """They add an edit, in place of an old one."""
        records, count, mark, slot = self._records, self._count + 1, new_mark(), None
        atoms = records.atoms(LAST_EDIT, mark)
        entries = {key: data for it in moves.items() for key, data in _encode(*it).items()}
        size = 1 + sum(map(len, entries.values()))
        if slots := min(_MOST_EDITS, _MOST_BYTES // size):
            slot, widths = count % slots, {table: it.added.shape[1] for table, it in moves.items()}
            atoms += records.atoms(_record(slot), widths, entries)
        lines = [it._replace(slot=None) if it.slot == slot else it for it in self._lines]
        index = {
            "count": count,
            "mark": mark,
            "named": self.named,
            "tables": self._latest | dict.fromkeys(moves, count),
            "lines": [*lines, _Line(slot, version)][-_MOST_EDITS:],
        }
        return atoms + records.atoms(_INDEX, index)

    def _moves_in(self, slot: int) -> dict[str, Moves]:
        widths = self._records.get(_record(slot), self._snapshot)
        entries = self._records.entries(_record(slot), self._snapshot)
        return {it: _decode(it, widths[it], entries) for it in widths}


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
