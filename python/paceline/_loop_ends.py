"""Keeps a worker from ending well if a rollback has undone a loop that could no longer go back."""

import threading
import weakref
from array import array

from paceline._errors import RolledBack
from paceline._step_history import StepHistory


class LoopEnds:
    """The last step of each of a worker's loops over its own batches."""

    def __init__(self, history: StepHistory, job: str) -> None:
        self._history, self.job = history, job
        self._ends = array("q")
        self._known = 0  # The script knows of the rollbacks up to this version.
        self._has_asked_for_one = False  # Since its last step. The worker may not have heard yet.
        _connected.all.add(self)

    def add(self) -> int:
        """Gives a new loop's number."""
        self._ends.append(0)
        return len(self._ends) - 1

    def move(self, loop: int, end: int) -> None:
        self._ends[loop] = end

    def take_back(self, loop: int, end: int) -> None:
        self._ends[loop] = min(self._ends[loop], end)

    def note_known(self, version: int) -> None:
        self._known = max(self._known, version)

    def note_begin(self, rollback: int) -> None:
        if self._has_asked_for_one:
            self._known, self._has_asked_for_one = rollback, False

    def knows_of(self, rollback: int) -> bool:
        return self._has_asked_for_one or rollback <= self._known

    def is_any_undone(self) -> bool:
        return not self._has_asked_for_one and self._history.is_any_undone(self._ends, self._known)

    def require_none_undone(self, rollback: int) -> None:
        if self.is_any_undone():
            self.note_known(rollback)
            raise RolledBack(
                "a rollback has undone batches of a loop that this worker had ended or left, so "
                "the model lacks them. Start the script again to train them, or catch this error "
                "to do without. The worker is closed"
            )


class _Connected(threading.local):
    def __init__(self) -> None:
        self.all: weakref.WeakSet[LoopEnds] = weakref.WeakSet()


_connected = _Connected()


def note_own_rollback(job: str) -> None:
    """A thread that rolls a job back needs no telling by the workers that it has connected."""
    for ends in _connected.all:
        if ends.job == job:
            ends._has_asked_for_one = True
