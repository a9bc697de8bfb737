"""Stops ranks that run one script from making its edit one on top of the other.

Under DDP each rank edits its own copy. Here a late rank would start from an early one's result.
"""

import json
import zlib
from collections.abc import Mapping
from typing import Any

import numpy as np

import paceline
from paceline._kept import Kept
from paceline.torch._stored import TABLE

_RECORD = "last edit v1"
Checksums = dict[str, int]


class LastEdit:
    """The job keeps the checksums of its latest edit. A worker's next one must repeat another's."""

    def __init__(self, worker: paceline.Worker, observer: paceline.Observer) -> None:
        self._worker, self._observer, self._kept = worker, observer, Kept(TABLE)
        clock, checksums = self._read()
        is_of_this_launch = worker.live_workers > 1 and clock == observer.read({}).clock
        self._known = {} if is_of_this_launch else checksums
        self._before_loop: Checksums | None = None

    def begin_loop(self) -> None:
        self._before_loop = self._read()[1]

    def end_loop(self) -> None:
        """An edit that a whole loop has trained on is not one that this worker is yet to repeat."""
        if self._before_loop is not None:
            self._known = self._before_loop

    def accept(self) -> None:
        self._known, self._before_loop = self._read()[1], None

    def try_to_make(self, values: Mapping[str, Any]) -> bool:
        """Call it before writing the values. False if another worker has just written others."""
        ours, theirs = {name: _checksum(it) for name, it in values.items()}, self._read()[1]
        if theirs != self._known and not ours.items() <= theirs.items():
            return False
        if theirs == self._known:
            record = json.dumps([self._observer.read({}).clock, ours]).encode()
            self._kept.declare(self._worker)
            self._kept.write(self._worker, {_RECORD: record})
        self._known, self._before_loop = ours if theirs == self._known else theirs, None
        return True

    def _read(self) -> tuple[int, Checksums]:
        has_table = TABLE in self._observer.tables()  # A rollback may have removed it.
        found = self._kept.read(self._observer, [_RECORD]) if has_table else {}
        clock, checksums = json.loads(found[_RECORD]) if found else (0, {})
        return clock, checksums


def _checksum(value: Any) -> int:
    """Of bytes, an array, or a table's ids and rows."""
    checksum = 0
    for part in value if isinstance(value, tuple) else [value]:
        data = part if isinstance(part, bytes) else np.ascontiguousarray(part).data
        checksum = zlib.crc32(data, checksum)
    return checksum
