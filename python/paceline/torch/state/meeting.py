"""Where a worker is in its script, as a number of a barrier at which others can wait for it."""

import hashlib
import weakref
from enum import IntEnum
from functools import partial
from typing import NamedTuple

import paceline
from paceline import _native
from paceline.torch.state.epochs import Epochs

_OWN = "paceline."  # A worker is at one such barrier, besides any of its script's.
_NAME_BYTES = 255
_MOST_LOOPS, _MOST_EDITS = 2**24, 2**14  # That leaves room for 2**24 epochs.
_barriers: "weakref.WeakKeyDictionary[paceline.Worker, str]" = weakref.WeakKeyDictionary()


class Stage(IntEnum):
    BUSY = 0  # In the loop, or starting.
    JUDGING = 1  # The loop is over, but it may have more to do before an edit.
    AT_EDIT = 2  # It has yet to pin the weights that the edit begins from.
    READY = 3  # Others may edit.


class Place(NamedTuple):
    """It is counted from a name, so that a restarted script comes to the same places."""

    origin: str
    epoch: int = 0
    loops: int = 0  # That have begun since the origin, or in the epoch.
    edits: int = 0  # Since the last of those.

    def number(self, stage: Stage) -> int:
        loops = self.epoch * _MOST_LOOPS + min(self.loops, _MOST_LOOPS - 1)
        return (loops * _MOST_EDITS + min(self.edits, _MOST_EDITS - 1)) * len(Stage) + stage


class Meeting:
    """Only workers that count from the same origin wait for each other."""

    def __init__(self, worker: paceline.Worker) -> None:
        self._worker, self.place = worker, Place("")
        self.resting = Stage.READY  # This worker's stage after a loop or an edit.
        self.epochs: Epochs | None = None  # That the script is in.

    def go_to(self, place: Place, stage: Stage) -> None:
        self.place = place
        self.announce(stage)

    def announce(self, stage: Stage) -> None:
        self._worker._reach_barrier(self._barrier(), self.place.number(stage))
        if _barriers.get(self._worker) != self._barrier():
            self.leave()
        _barriers[self._worker] = self._barrier()

    def await_others(self, stage: Stage, timeout: float | None = None) -> None:
        """Announces that stage, and waits until all are there or beyond it."""
        number = self.place.number(stage)
        barrier = partial(self._worker.barrier, self._barrier(), number, timeout)
        if self.epochs is None:
            barrier()
        else:
            self.epochs.meet(number, barrier)

    def leave(self) -> None:
        if (barrier := _barriers.pop(self._worker, None)) is not None:
            _native.call("worker_leave_seat", self._worker._handle.pointer, barrier.encode())

    def _barrier(self) -> str:
        name = _OWN + self.place.origin
        if len(data := name.encode()) > _NAME_BYTES:
            return _OWN + hashlib.sha256(data).hexdigest()
        return name
