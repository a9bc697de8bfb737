"""Where a worker stands in its data: by the job's record, and as far as its script knows."""

import ctypes
from contextlib import suppress
from typing import NamedTuple

from paceline import _native
from paceline._errors import InvalidArgument
from paceline._loop_ends import LoopEnds
from paceline._step_history import StepHistory


class Position(NamedTuple):
    rollback: int  # The version of the latest, or 0.
    trained_below: int  # One past the clock of the last step that counts.


class Bookmark:
    """It outlives the worker's loops, so that a rollback between two is not missed."""

    def __init__(self, worker: _native.Handle, job: str) -> None:
        self._worker = worker
        self.is_used = False  # The script has read or pushed a cursor.
        self._cursor: bytes | None = None  # The latest of those.
        self.reads = 0
        self.adapters_end = 0  # Of its last step, for when the adapter is gone before the worker.
        first = self._saved_position()
        self._rollback = first.rollback  # The latest that the script has been told of.
        self._asked_after = 0  # The latest whose version or cursor it has asked for.
        self.history = StepHistory(*first)
        self.ends = LoopEnds(self.history, job)

    def position(self) -> Position:
        position = self._saved_position()
        self.history.note_position(*position)
        return position

    def read_rollback(self) -> int:
        self._asked_after = self.position().rollback
        return self._asked_after

    def read(self) -> bytes | None:
        """The job's cursor, which the script knows from now on."""
        while True:  # The read may wait, and a rollback come meanwhile.
            rollback, cursor = self.position().rollback, self._saved_cursor()
            if self.position().rollback == rollback:
                break
        self._cursor, self._rollback, self._asked_after = cursor, rollback, rollback
        self.is_used = True
        self.reads += 1
        return cursor

    def note_loop(self) -> int:
        """Gives its number. The script has chosen its batches by what it has asked for."""
        self.ends.note_known(self._asked_after)
        return self.ends.add()

    def note_begin(self, clock: int) -> None:
        """It looks at the position now, since this step will hide what a rollback has left."""
        self.ends.note_begin(self.position().rollback)
        self.history.note_begun(clock + 1)

    def note_push(self, clock: int, cursor: bytes | None, loop: int | None) -> None:
        self.history.pushed = clock + 1
        if cursor is not None:
            self.is_used, self._cursor = True, cursor
        if loop is not None:
            self.ends.move(loop, clock + 1)

    def note_followed(self, rollback: int) -> None:
        """A loop has gone back with the job, or has said that it cannot."""
        self._rollback = rollback

    def was_moved(self) -> bool:
        """Whether a rollback that the script does not know of has changed its cursor."""
        if not self.is_used or self.position().rollback == self._rollback:
            return False
        with suppress(InvalidArgument):  # Under torchrun, for a default name that has none.
            return self._saved_cursor() != self._cursor
        return True

    def _saved_position(self) -> Position:
        version, clock = ctypes.c_uint64(), ctypes.c_int64()
        places = ctypes.byref(version), ctypes.byref(clock)
        _native.call("worker_position", self._worker.pointer, *places)
        return Position(version.value, clock.value)

    def _saved_cursor(self) -> bytes | None:
        address, size = ctypes.c_void_p(), ctypes.c_size_t()
        places = ctypes.byref(address), ctypes.byref(size)
        _native.call("worker_cursor", self._worker.pointer, *places)
        return ctypes.string_at(address, size.value) if address else None
