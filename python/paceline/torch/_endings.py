"""Tells a launch that ended from one that crashed, where the data does not.

A worker that closes, or whose process ends, with no exception and no signal to stop copies each
scheduler's record. While the record equals that copy, nobody has trained since.
"""

import atexit
import sys
from collections.abc import Collection
from contextlib import suppress

import numpy as np

import paceline
from paceline import _unsaved
from paceline._conditions import Condition, assign_if
from paceline._errors import Error
from paceline.torch import _exit, _preemption
from paceline.torch import _schedule_records as records
from paceline.torch._schedule_records import Record

_SECONDS_AT_EXIT = 3.0
_awaiting_exit: list["Endings"] = []  # The latest, which the script itself may have let go of.


class Endings:
    def __init__(self, worker: paceline.Worker, observer: paceline.Observer) -> None:
        self.worker, self._observer = worker, observer
        self._keys: Collection[str] = ()
        self._total = 0.0
        self._since = 0
        _unsaved.watch(self)
        _exit.in_child(_settle_at_exit)  # One that is forked skips atexit.

    def declare(self, key: str) -> None:
        """A worker that has closed can write only to the tables that it knows."""
        self.worker.dense(_table_for(key), len(Record._fields) + 1, optimizer=paceline.Mean())

    def expect(self, keys: Collection[str], total: float, since: int) -> None:
        """These schedulers' loop is the last so far. `total` is the batches of its pass."""
        self._keys, self._total, self._since = keys, total, since
        _awaiting_exit[:] = [self] if keys else [it for it in _awaiting_exit if it is not self]

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        if not is_leaving:
            return
        keys, copies = self._keys, []
        self.expect((), self._total, self._since)
        if sys.exc_info()[1] is not None or _preemption.has_happened():  # The first in a `finally`.
            return
        for key in keys if self.worker.rolled_back_at == self._since else ():
            if record := records.read(self._observer, key, (), timeout):
                values = np.append(record.floats(), np.float32(self._total))
                copies.append((_table_for(key), values))
        if copies:
            assign_if(self.worker, copies, Condition(self._since), timeout)

    def has_ended(
        self, key: str, record: Record, total: float | None, timeout: float | None
    ) -> bool:
        """Whether a launch closed at that record, and its pass has grown to `total` since."""
        table = _table_for(key)
        values = self._observer.read({table: None}, timeout=timeout)[table]
        has_grown = total is None or np.float32(total) > values[-1]
        return bool(has_grown and np.array_equal(values[:-1], record.floats()))


@atexit.register
def _settle_at_exit() -> None:
    for endings in () if _exit.has_failed() else list(_awaiting_exit):
        if not (endings.worker._handle.inherited or endings.worker._was_abandoned):
            with suppress(Error):
                endings.settle(True, _SECONDS_AT_EXIT)


def _table_for(key: str) -> str:
    return f"{records.table_for(key)}.closed"
