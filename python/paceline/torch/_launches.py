"""Keeps, for each rank, the edits before the first loop of a launch that has not ended.

A script that comes to such an edit may be that launch's restart, or the next day's run.
"""

import atexit
import json
import sys
from collections.abc import Collection
from contextlib import suppress

import paceline
from paceline import _unsaved
from paceline._conditions import Condition
from paceline._errors import Error
from paceline._kept import Kept
from paceline.torch import _exit, _preemption
from paceline.torch._edit_log import Edit
from paceline.torch._stored import TABLE

_SECONDS_AT_EXIT = 3.0
_MOST_EDITS = 128
_awaiting_end: list["Launch"] = []  # The script itself may have let go of them.
_last_ended: list["Launch"] = []  # Its process may yet fail.


class Launch:
    def __init__(
        self, worker: paceline.Worker, observer: paceline.Observer, rank: int | None
    ) -> None:
        self.worker, self._observer, self._rank = worker, observer, rank
        self._own: set[int] = set()
        self._ended: list[int] = []
        self.is_amid_data = False  # Its latest loop has not run to its end.
        _unsaved.watch(self)

    def add(self, ids: Collection[int], since: int) -> None:
        """It must come before the edit, so that no crash leaves one unlisted."""
        self._write([*self._read(self._rank), *ids][-_MOST_EDITS:], since, None)
        self._own.update(ids)
        self.take_over()

    def take_over(self) -> None:
        """When this launch ends, so have its rank's earlier ones."""
        _preemption.watch()
        if self not in _awaiting_end:
            _awaiting_end[:] = [*(it for it in _awaiting_end if it._is_running()), self]
            _last_ended.clear()
            _exit.in_child(_end_all)  # One that is forked skips atexit.

    def begin_loop(self) -> None:
        self.is_amid_data = True
        _exit.note_running()

    def was_cut_off(self, edit: Edit) -> bool:
        if any(edit.id in it._own and it._is_running() for it in _awaiting_end):
            return False
        return any(edit.id in self._read(rank) for rank in {self._rank, edit.rank})

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        if not is_leaving or self not in _awaiting_end:
            return
        # This may be a `finally` or a handler. After a whole loop, the process's end shows which.
        if sys.exc_info()[1] is None:
            self.end(timeout)
        elif self.is_amid_data:
            _awaiting_end.remove(self)

    def end(self, timeout: float | None) -> None:
        _awaiting_end.remove(self)
        if self._is_running() and not _preemption.has_happened():
            version = self._observer.read({}, timeout=timeout).version
            if TABLE in self._observer.tables(timeout=timeout):
                self._ended, _last_ended[:] = self._read(self._rank, timeout), [self]
                self._write([], version, timeout)

    def reopen(self, timeout: float) -> None:
        """Whatever restarts the process will run its script from the top."""
        if self._ended and not self.worker._handle.inherited:
            version = self._observer.read({}, timeout=timeout).version
            ids = [*self._ended, *self._read(self._rank, timeout)]
            self._write(ids[-_MOST_EDITS:], version, timeout)

    def _is_running(self) -> bool:
        """An exit from within a loop may be a signal handler's, after which a restart goes on."""
        worker = self.worker
        has_ended_well = worker._has_exited_well and not self.is_amid_data
        return not worker._handle.inherited and (has_ended_well or not worker._was_abandoned)

    def _read(self, rank: int | None, timeout: float | None = None) -> list[int]:
        found = Kept(TABLE).read(self._observer, [_record_of(rank)], timeout=timeout)
        return list(json.loads(found.get(_record_of(rank), b"[]")))

    def _write(self, ids: list[int], since: int, timeout: float | None) -> None:
        record = {_record_of(self._rank): json.dumps(ids).encode()}
        Kept(TABLE).write(self.worker, record, Condition(since), timeout)


@atexit.register
def _end_all() -> None:
    is_crash = _exit.has_failed()
    if is_crash and _last_ended and not hasattr(sys, "ps1"):  # A prompt goes on after an error.
        with suppress(Error):
            _last_ended.pop().reopen(_SECONDS_AT_EXIT)
    for launch in () if is_crash else list(_awaiting_end):
        if not launch.is_amid_data:  # Else a handler may have turned a crash into an exit.
            with suppress(Error):
                launch.end(_SECONDS_AT_EXIT)


def _record_of(rank: int | None) -> str:
    return f"open edits of rank {rank}"
