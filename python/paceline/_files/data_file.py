"""A file as a pass sees it: a number of items, cut into pieces that are decoded one at a time.

An item is a row of Parquet, or a byte of text, so nothing is counted beforehand. A piece's examples
are spread evenly over its items. Jobs remember items and marks, so none of this may ever change.
"""

import hashlib
import os
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from threading import Event
from typing import Any

from paceline._files.options import FilePass

_SAMPLE_BYTES = 16 << 10
_HASHED_BYTES = 4 << 20


class Unusable(Exception):
    """Why a file cannot be trained, as words that follow its name."""


class NotWhole(Unusable):
    """It is damaged, or still being written."""


class Unreachable(Unusable):
    """Its bytes are not at fault, so another worker may do better, or this one later."""


class DataFile(ABC):
    """The first `size` bytes at a path. `sizes` has the items of each piece."""

    sizes: list[int]
    is_table = False
    is_partial = False  # See growth.py.
    reads_in_any_order = True

    def __init__(self, path: Path, size: int, options: FilePass) -> None:
        self.path, self.size, self._options = path, size, options
        self.holder = path  # The user's file, if `path` is a temporary one.
        self.mark = mark_of(path, size)
        self.layout = digest(b"%d" % size)  # What a damaged file shares with its good copy.

    @property
    def sample(self) -> int:
        """Its mark, unless that covers every byte, or it is not the whole file."""
        return number(self.mark) if self.size > 2 * _SAMPLE_BYTES and not self.is_partial else 0

    def whole(self, stop: Event | None = None) -> int:
        """A hash of every byte, or 0 if it is stopped."""
        hashed = hashlib.sha256()
        with self.path.open("rb") as file:
            for first in range(0, self.size, _HASHED_BYTES):
                if stop is not None and stop.is_set():
                    return 0
                hashed.update(file.read(min(_HASHED_BYTES, self.size - first)))
        return number(hashed.hexdigest())

    def head(self, rows: int) -> int:
        """A hash of how a table's first `rows` begin, however they are stored, or 0."""
        return 0

    def is_unchanged(self) -> bool:
        try:
            return mark_of(self.path, self.size) == self.mark
        except FileNotFoundError:
            return False

    def seems_whole(self) -> bool:
        """A download in ranges leaves holes."""
        with self.path.open("rb", buffering=0) as file:
            return os.lseek(file.fileno(), 0, os.SEEK_HOLE) >= self.size

    def release(self) -> None:
        """Frees what it keeps for reading the next piece."""
        return

    @abstractmethod
    def read(self, piece: int) -> Any:
        """Its examples. One thread at a time may call this."""

    @staticmethod
    @abstractmethod
    def pick(examples: Any, order: Any) -> Any: ...

    @staticmethod
    @abstractmethod
    def join(slices: Sequence[Any]) -> Any | None:
        """None if they cannot share a batch."""


def mark_of(path: Path, size: int) -> str:
    """A hash of the size, and of both ends of that many bytes."""
    count = min(size, _SAMPLE_BYTES)
    with path.open("rb") as file:
        start = file.read(count)
        file.seek(size - count)
        return _mark(size, start, file.read(count))


def marks_of_stream(blocks: Iterable[bytes], sizes: set[int]) -> Iterator[tuple[int, str]]:
    """As mark_of, for each of the sizes that the stream reaches."""
    waiting, start, end, offset = sorted(sizes, reverse=True), b"", b"", 0
    for block in blocks if waiting else ():
        start += block[: _SAMPLE_BYTES - len(start)]
        end, offset = end[-_SAMPLE_BYTES:] + block, offset + len(block)
        while waiting and (size := waiting[-1]) <= offset:
            last = end[: len(end) - (offset - size)][-_SAMPLE_BYTES:]
            yield waiting.pop(), _mark(size, start[:size], last)
        if not waiting:
            return


def _mark(size: int, start: bytes, end: bytes) -> str:
    return digest(b"%d %s%s" % (size, start, end))


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:24]


def number(hexadecimal: str) -> int:
    """64 bits of a digest. 0 and 1 mean none and unknown."""
    return int(hexadecimal[:16], 16) | 2
