"""The entries of a state_dict() that are no weights, beside the values that the job gave them.

Each is a record of the model's table, which only a start or an edit writes.
"""

from collections.abc import Collection, Mapping
from typing import Any

import torch
from torch import Tensor

from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline._kept import Kept, Reader
from paceline._stored_model import TABLE, Shape
from paceline.torch.model.encoding import decode, encode, require_readable
from paceline.torch.model.slots import Entry, Slot
from paceline.torch.tables.devices import differing

# Up to release 0.7.0 steps changed entries, and a record could name the one that had the value.
_ELSEWHERE = b">"


def record_of(name: str) -> str:
    return f"entry\n{name}"


def values_of(reader: Reader, names: Collection[str]) -> dict[str, bytes]:
    kept = Kept(TABLE)
    found = kept.read(reader, map(record_of, names))
    if gone := [name for name in names if record_of(name) not in found]:
        raise InvalidArgument(f"the job no longer has {gone}: make a new optimizer")
    values = {name: found[record_of(name)] for name in names}
    places = {
        name: f"{record_of(name)}\n{value[1:].decode()}"
        for name, value in values.items()
        if value.startswith(_ELSEWHERE)
    }
    found = kept.read(reader, places.values())
    return values | {name: found[record] for name, record in places.items()}


def find_entries(reader: Reader, entries: Mapping[str, Entry]) -> dict[str, Shape]:
    """The shapes of those that have a record, described or not. An empty one was deleted."""
    records = Kept(TABLE).read(reader, map(record_of, entries))
    found = values_of(reader, [name for name in entries if records.get(record_of(name))])
    shapes: dict[str, Shape] = dict.fromkeys(found)
    for name, data in found.items():
        if isinstance(entries[name], Slot) and isinstance(value := decode(data), Tensor):
            shapes[name] = tuple(value.shape)
    return shapes


def atom_of(name: str, value: Any) -> Atom:
    require_readable(name, data := encode(value))
    return Kept(TABLE).atom(record_of(name), data)


class Entries:
    def __init__(self, entries: Mapping[str, Entry]) -> None:
        self._entries = entries
        self._as_read: dict[str, Tensor | bytes] = {}  # As each was once it had been loaded.
        self._headers: dict[str, bytes] = {}  # Of their records. They hold the values' checksums.

    def load(self, reader: Reader, keep: Collection[str] = ()) -> None:
        """Reads only those that are new in the job. Those in `keep` stay as they are."""
        names = [name for name in self._entries if name not in keep]
        if not names:
            return
        rows = reader.read({TABLE: Kept.first_keys(map(record_of, names))})[TABLE]
        headers = {name: row.tobytes() for name, row in zip(names, rows, strict=True)}
        new = [name for name in names if headers[name] != self._headers.get(name)]
        self.forget(new)
        for name, value in values_of(reader, new).items():
            entry = self._entries[name]
            if encode(entry.get()) != value:
                entry.set(value)
            self._as_read[name], self._headers[name] = self._now(name, copy=True), headers[name]

    def tensors(self) -> list[Tensor]:
        values = (it.get() for it in self._entries.values() if isinstance(it, Slot))
        return [it for it in values if it is not None]

    def forget(self, names: Collection[str]) -> None:
        """They count as unchanged, and the next load() replaces them."""
        for name in names:
            self._as_read.pop(name, None)
            self._headers.pop(name, None)

    def forget_headers(self) -> None:
        """After a rollback, since a record that names another may be as it was."""
        self._headers = {}

    def changed(self) -> list[str]:
        pairs: dict[str, Any] = {name: (self._now(name), it) for name, it in self._as_read.items()}
        tensors = {
            name: pair for name, pair in pairs.items() if all(isinstance(it, Tensor) for it in pair)
        }
        names = list(tensors)
        places = differing(*zip(*tensors.values(), strict=True)) if tensors else []
        others = (
            name for name, (now, then) in pairs.items() if name not in tensors and now != then
        )
        return [*(names[at] for at in places), *others]

    def atoms(self, names: Collection[str]) -> list[Atom]:
        return [atom_of(name, self._entries[name].get()) for name in names]

    def _now(self, name: str, copy: bool = False) -> Tensor | bytes:
        """In the form that is quickest to compare."""
        entry = self._entries[name]
        value = entry.get()
        if isinstance(entry, Slot) and value is not None and value.layout == torch.strided:
            tensor: Tensor = value.detach().clone() if copy else value
            return tensor
        return encode(value)
