"""Takes a loop's batches back with the job, when that is rolled back."""

import ctypes
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Any

from paceline import _native
from paceline._errors import RolledBack
from paceline._step import Step


def position_of(worker: _native.Handle) -> tuple[int, int]:
    """The version of the last rollback, and one past the clock of the last step that counts."""
    version, clock = ctypes.c_uint64(), ctypes.c_int64()
    _native.call("worker_position", worker.pointer, ctypes.byref(version), ctypes.byref(clock))
    return version.value, clock.value


class Rewinder:
    """Knows how many of the batches each saved step had used up."""

    def __init__(self, worker: _native.Handle, batches: Iterable[Any]) -> None:
        self._worker = worker
        # Iterating anything else again might go on where it was, and skipping would lose data.
        is_sequence = hasattr(batches, "__getitem__") and hasattr(batches, "__len__")
        self._sequence = batches if is_sequence else None
        self._rollback, self._trained_below = position_of(worker)
        self._used = 0
        self._has_cursors = False
        self._clocks, self._counts = array("q", [self._trained_below]), array("q", [0])

    def note_saved(self, step: Step, batches: int) -> None:
        self._used += batches
        self._trained_below = step.clock + 1
        self._has_cursors |= step._has_cursor
        if self._sequence is not None:
            self._clocks.append(self._trained_below)
            self._counts.append(self._used)

    def is_due(self) -> bool:
        return position_of(self._worker)[0] != self._rollback

    def rewind(self) -> Iterator[Any] | None:
        """The batches from the checkpoint's position on, or None to go on as before."""
        self._rollback, trained_below = position_of(self._worker)
        if trained_below == self._trained_below:
            return None
        self._trained_below = trained_below
        place = min(bisect_left(self._clocks, trained_below), len(self._clocks) - 1)
        is_known = self._clocks[place] == trained_below
        if self._has_cursors and not (is_known and self._sequence is not None):
            raise RolledBack(
                "the job was rolled back to a place in the data that this loop cannot return to: "
                "begin another loop from worker.cursor"
            )
        if self._sequence is None or not (is_known or place == 0):
            return None
        self._used = self._counts[place]
        return islice(self._sequence, self._used, None)
