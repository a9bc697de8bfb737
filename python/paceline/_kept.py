"""Named bytes that a job keeps exactly, in the rows of a sparse table.

So they are in its checkpoints, exports and followers too. A record is a header, the name and the
value. Each float holds 16 bits of it, which leaves room to add differences without rounding.
"""

import hashlib
import struct
import time
import zlib
from collections.abc import Iterable, Mapping
from functools import cache
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from paceline._conditions import Assigned, Atom, Condition, assign_if
from paceline._errors import Error, InvalidArgument
from paceline._packed import Keys
from paceline._worker import Worker

Floats = NDArray[np.float32]

_WIDTH = 64
_ROW_BYTES = 2 * _WIDTH
_ROW_BITS = 21  # The low bits of a key number a record's rows. The others are a hash of its name.
_FORMAT = 1
# The format, the lengths of the name and the value, and the value's CRC-32.
_HEADER = struct.Struct("<HHII")
_PIECE_ROWS = 2**16
_SECONDS_TO_MEND = 30.0


class Reader(Protocol):
    """A step, an observer, a snapshot or a served model."""

    def read(self, queries: Any, /) -> Mapping[Any, Floats]: ...


class Kept:
    def __init__(self, table: str) -> None:
        self.table = table
        self._counts: dict[str, int] = {}  # Of rows.

    def declare(
        self, worker: Worker, values: Mapping[str, bytes] | None = None, **options: Any
    ) -> None:
        """The values count only if this creates the table. Others wait until they are in."""
        keys, rows = _rows_of(values or {})
        starts = range(0, len(keys), _PIECE_ROWS)
        pieces = ((keys[at : at + _PIECE_ROWS], rows[at : at + _PIECE_ROWS]) for at in starts)
        worker.sparse(self.table, _WIDTH, values=pieces if values else None, **options)

    def write(
        self,
        worker: Worker,
        values: Mapping[str, bytes],
        condition: Condition,
        timeout: float | None = None,
        room: Mapping[str, int] | None = None,
    ) -> Assigned:
        """The records are written together.

        `room` gives records zeros after their end, for change() to make a value of that length.
        """
        atoms = (self.atom(name, it, (room or {}).get(name, 0)) for name, it in values.items())
        return assign_if(worker, atoms, condition, timeout)

    def atom(self, name: str, value: bytes, room: int = 0) -> Atom:
        words = _words_of(name, value, room)
        return self.table, (_keys_of({name: len(words)}), words.astype(np.float32))

    def change(self, name: str, old: bytes, new: bytes) -> tuple[Keys, Floats]:
        """What the name's only writer can push in a step, if the record has room for it."""
        before, after = _words_of(name, old, len(new)), _words_of(name, new, len(old))
        places = np.flatnonzero((before != after).any(axis=1))
        return _first_key(name) + places, np.subtract(
            after[places], before[places], dtype=np.float32
        )

    @staticmethod
    def rows_for(name: str, size: int) -> int:
        return -(-(_HEADER.size + len(name.encode()) + size) // _ROW_BYTES)

    def keys(self, names: Iterable[str]) -> Keys:
        """Of the rows that these records took when they were last read."""
        return _keys_of({name: self._counts.get(name, 1) for name in names})

    def read(
        self, reader: Reader, names: Iterable[str], rows: Floats | None = None, **options: Any
    ) -> dict[str, bytes]:
        """Leaves out names that were never written. `rows` are those of keys(names), if at hand."""
        found: dict[str, bytes] = {}
        counts = {name: self._counts.get(name, 1) for name in names}
        deadline = time.monotonic() + _SECONDS_TO_MEND
        # Shards may answer from different versions, so a record that is being written can be torn.
        while counts:
            if time.monotonic() > deadline:
                raise Error(f"table '{self.table}' has only part of {list(counts)}: write it again")
            if rows is None:
                rows = reader.read({self.table: _keys_of(counts)}, **options)[self.table]
            data, start, rows = rows.astype("<u2").tobytes(), 0, None
            for name, count in list(counts.items()):
                record, start = data[start : start + count * _ROW_BYTES], start + count * _ROW_BYTES
                layout, name_size, size, checksum = _HEADER.unpack_from(record)
                if layout > _FORMAT:
                    raise InvalidArgument(f"a later release wrote table '{self.table}': upgrade")
                end = _HEADER.size + name_size + size
                value = record[end - size : end]
                counts[name] = self._counts[name] = -(-end // _ROW_BYTES)
                if len(value) == size and zlib.crc32(value) == checksum:
                    del counts[name]
                    found |= {name: value} if name_size else {}
        return found

    @staticmethod
    def first_keys(names: Iterable[str]) -> Keys:
        """Of the rows that change whenever the values do."""
        return np.array([_first_key(name) for name in names], np.int64)


@cache
def _first_key(name: str) -> int:
    digest = hashlib.blake2b(name.encode(), digest_size=8).digest()
    return int.from_bytes(digest, "little", signed=True) >> _ROW_BITS << _ROW_BITS


def _keys_of(counts: Mapping[str, int]) -> Keys:
    ranges = [_first_key(name) + np.arange(count) for name, count in counts.items()]
    return np.concatenate([np.empty(0, np.int64), *ranges])


def _words_of(name: str, value: bytes, room: int = 0) -> NDArray[np.uint16]:
    text, size = name.encode(), max(len(value), room)
    if (count := Kept.rows_for(name, size)) > 2**_ROW_BITS:
        raise InvalidArgument(f"{name} has {size} bytes, and a job keeps up to 256 MiB")
    record = _HEADER.pack(_FORMAT, len(text), len(value), zlib.crc32(value)) + text + value
    return np.frombuffer(record.ljust(count * _ROW_BYTES, b"\0"), "<u2").reshape(count, _WIDTH)


def _rows_of(values: Mapping[str, bytes]) -> tuple[Keys, Floats]:
    words = {name: _words_of(name, value) for name, value in values.items()}
    rows = np.concatenate([np.empty((0, _WIDTH), np.uint16), *words.values()], dtype=np.float32)
    return _keys_of({name: len(each) for name, each in words.items()}), rows
