"""The first lines of text that never rests, for a pass that waits for more data anyway.

Nothing in a file tells a log from an export that will end, so the loop still waits for the file.
Nor does anything tell it from a copy of trained text, except how it begins. So it is left alone if
another file begins alike, here or, as the job knows, in the past.
"""

import os
import time
from collections.abc import Callable
from pathlib import Path

from paceline._files.formats import open_file
from paceline._files.options import FilePass
from paceline._files.text import PlainText

_SECONDS_BETWEEN_CUTS = 10.0
_SEARCHED_BYTES = 1 << 20  # For the end of a line.


class Growth:
    """Of the file at one path."""

    def __init__(self, path: Path, status: os.stat_result, options: FilePass) -> None:
        self._path, self._options = path, options
        self._start(status)

    def _start(self, status: os.stat_result) -> None:
        self.lines: PlainText | None = None
        self._inode, self._since = status.st_ino, time.monotonic()
        self._seen = self._cut_at = status.st_size

    def look(self, status: os.stat_result, is_unique: Callable[[PlainText], bool]) -> None:
        """Raises OSError or Unusable if the file is at fault."""
        is_another = status.st_ino != self._inode or status.st_size < self._seen
        if is_another or (self.lines and not self.lines.is_unchanged()):
            self._start(status)
        # A copy that this look has missed began after the one before, so it has all those bytes.
        size, self._seen = self._seen, status.st_size
        is_due = time.monotonic() >= self._since + _SECONDS_BETWEEN_CUTS
        if is_due and self._cut_at < size < status.st_size:
            lines = self._lines_within(_roundest(self._cut_at, size))
            self._cut_at, self._since = size, time.monotonic()
            if lines and is_unique(lines):
                self.lines = lines

    def _lines_within(self, size: int) -> PlainText | None:
        with self._path.open("rb") as file:
            start = file.read(min(size, _SEARCHED_BYTES))
            first = file.seek(max(size - _SEARCHED_BYTES, 0))
            end = file.read(size - first)
        # A download in ranges has yet to fill in its zeros.
        if b"\n" not in end or b"\0" in start or b"\0" in end:
            return None
        lines = open_file(self._path, first + end.rindex(b"\n") + 1, self._options)
        if isinstance(lines, PlainText) and lines.opening and lines.seems_whole():
            lines.is_partial = True
            return lines
        return None


def _roundest(after: int, last: int) -> int:
    """The number in (after, last] with the most trailing zeros, so that workers mostly agree."""
    zeros = (after ^ last).bit_length() - 1
    return last >> zeros << zeros
