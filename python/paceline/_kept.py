"""Named bytes that a job keeps exactly, in the rows of a sparse table.

So they are in its checkpoints, exports and followers too. A record is a header, the name and the
value. Each float holds 16 bits of it.
"""

import hashlib
import struct
import time
import zlib
from collections.abc import Iterable, Mapping
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from paceline._conditions import Assigned, Atom, Condition, assign_if
from paceline._errors import Error, InvalidArgument
from paceline._observer import Snapshot
from paceline._packed import Keys
from paceline._worker import Worker

Floats = NDArray[np.float32]

_WIDTH = 64
_ROW_BYTES = 2 * _WIDTH
_ROW_BITS = 21  # The low bits of a key number a record's rows. The others are a hash of its name.
_FORMAT = 1
# The format, the lengths of the name and the value, and the value's CRC-32.
_HEADER = struct.Struct("<HHII")
_SECONDS_TO_MEND = 30.0


class Reader(Protocol):
    """A step, an observer, a snapshot or a served model."""

    def read(self, queries: Any, /) -> Mapping[Any, Floats]: ...


class Kept:
    def __init__(self, table: str) -> None:
        self.table = table
        self._counts: dict[str, int] = {}  # Of the rows that each record took when last read.

    def declare(self, worker: Worker) -> None:
        worker.sparse(self.table, _WIDTH)

    def write(self, worker: Worker, values: Mapping[str, bytes], condition: Condition) -> Assigned:
        """The records are written together."""
        return assign_if(worker, [self.atom(*it) for it in values.items()], condition)

    def atom(self, name: str, value: bytes) -> Atom:
        text = name.encode()
        record = _HEADER.pack(_FORMAT, len(text), len(value), zlib.crc32(value)) + text + value
        if (count := -(-len(record) // _ROW_BYTES)) > 2**_ROW_BITS:
            raise InvalidArgument(f"{name} has {len(value)} bytes, and a job keeps up to 256 MiB")
        words = np.frombuffer(record.ljust(count * _ROW_BYTES, b"\0"), "<u2")
        return self.table, (_keys_of({name: count}), words.reshape(-1, _WIDTH).astype(np.float32))

    def read(self, reader: Reader, names: Iterable[str], **options: Any) -> dict[str, bytes]:
        """Leaves out names that were never written."""
        found: dict[str, bytes] = {}
        counts = {name: self._counts.get(name, 1) for name in names}
        deadline = time.monotonic() + _SECONDS_TO_MEND
        # Shards may answer from different versions, so a record that is being written can be torn.
        while counts:
            if time.monotonic() > deadline:
                raise Error(f"table '{self.table}' has only part of {list(counts)}: write it again")
            rows = reader.read({self.table: _keys_of(counts)}, **options)[self.table]
            data, start = rows.astype("<u2").tobytes(), 0
            for name, count in list(counts.items()):
                record, start = data[start : start + count * _ROW_BYTES], start + count * _ROW_BYTES
                layout, name_size, size, checksum = _HEADER.unpack_from(record)
                if layout > _FORMAT:
                    raise InvalidArgument(f"a later release wrote table '{self.table}': upgrade")
                end = _HEADER.size + name_size + size
                value = record[end - size : end]
                counts[name] = self._counts[name] = -(-end // _ROW_BYTES)
                if len(value) == size and zlib.crc32(value) == checksum:
                    if record[_HEADER.size : end - size] not in (b"", name.encode()):
                        raise Error(f"'{name}' has another name's hash in table '{self.table}'")
                    del counts[name]
                    found |= {name: value} if name_size else {}
        return found

    def names(self, snapshot: Snapshot) -> list[str]:
        """Of all records."""
        keys, names = snapshot.keys(self.table).astype(np.int64), []
        firsts = keys[keys % 2**_ROW_BITS == 0]
        headers = snapshot.read({self.table: firsts})[self.table].astype("<u2")
        for key, header in zip(firsts, headers, strict=True):
            data, end = header.tobytes(), _HEADER.size + _HEADER.unpack_from(header)[1]
            if end > _ROW_BYTES:
                rows = snapshot.read({self.table: key + np.arange(-(-end // _ROW_BYTES))})
                data = rows[self.table].astype("<u2").tobytes()
            names.append(data[_HEADER.size : end].decode())
        return names

    @staticmethod
    def first_keys(names: Iterable[str]) -> Keys:
        """Of the rows that change whenever the values do."""
        return np.array([_first_key(name) for name in names], np.int64)


def _first_key(name: str) -> int:
    digest = hashlib.blake2b(name.encode(), digest_size=8).digest()
    return int.from_bytes(digest, "little", signed=True) >> _ROW_BITS << _ROW_BITS


def _keys_of(counts: Mapping[str, int]) -> Keys:
    ranges = [_first_key(name) + np.arange(count) for name, count in counts.items()]
    return np.concatenate([np.empty(0, np.int64), *ranges])
