"""Where a worker is in its script, as a number of a barrier at which others can wait for it."""

import hashlib
from enum import IntEnum
from functools import partial
from typing import NamedTuple

from paceline.torch.state import standoff
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.records import Records

_OWN = "paceline."  # A worker is at one such barrier, besides any of its script's.
_NAME_BYTES = 255
_MOST_LOOPS, _MOST_EDITS = 2**24, 2**14  # That leaves room for 2**24 epochs.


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

    def __init__(self, records: Records) -> None:
        self._records, self._worker, self.place = records, records.worker, Place("")
        self.epochs: Epochs | None = None  # That the script is in.

    @property
    def resting(self) -> Stage:
        """After a loop or an edit. An edit saves the state, so it waits for who may validate."""
        return Stage.READY if self.epochs is None or self.epochs.rank else Stage.JUDGING

    def go_to(self, place: Place, stage: Stage) -> None:
        self.place = place
        self.announce(stage)

    def announce(self, stage: Stage) -> None:
        self._worker._reach_barrier(*self._come_to(stage))

    def await_others(self, stage: Stage) -> None:
        """Announces that stage, and waits until all are there or beyond it."""
        if self.epochs is None:
            self._wait(stage)
        else:
            self.epochs.meet(self.place.number(stage), partial(self._wait, stage))

    def leave(self) -> None:
        self._worker._reach_barrier(_OWN, 0)
        self._worker._watch_wait = None

    def _wait(self, stage: Stage) -> None:
        records, reached = self._records, self._come_to(stage)
        wait = partial(self._worker._await_barrier, *reached)
        if records.timeout is None:
            standoff.wait_at_meeting(records, reached, wait)
        else:
            wait(records.timeout)

    def _come_to(self, stage: Stage) -> standoff.Barrier:
        name = _OWN + self.place.origin
        if len(data := name.encode()) > _NAME_BYTES:
            name = _OWN + hashlib.sha256(data).hexdigest()
        reached = name, self.place.number(stage)
        self._worker._watch_wait = partial(standoff.wait_at_script_barrier, self._records, reached)
        return reached
