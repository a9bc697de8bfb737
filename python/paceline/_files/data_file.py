"""A file as a pass sees it: a number of items, cut into pieces that are decoded one at a time.

An item is a row of Parquet, or a byte of text, so nothing is counted beforehand. A piece's examples
are spread evenly over its items. Jobs remember items and marks, so none of this may ever change.
"""

import hashlib
from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from paceline._files.options import FilePass

_SAMPLE_BYTES = 16 << 10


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
    reads_in_any_order = True

    def __init__(self, path: Path, size: int, options: FilePass) -> None:
        self.path, self.size, self._options = path, size, options
        self.mark = mark_of(path, size)

    def is_unchanged(self) -> bool:
        try:
            return mark_of(self.path, self.size) == self.mark
        except FileNotFoundError:
            return False

    def seems_whole(self) -> bool:
        return True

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
        return hashlib.sha256(b"%d %s%s" % (size, start, file.read(count))).hexdigest()[:24]
