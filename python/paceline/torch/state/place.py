"""Where a worker is in its script."""

from enum import IntEnum
from typing import NamedTuple

MOST_LOOPS, _MOST_EDITS = 2**24, 2**14  # That leaves room for 2**23 epochs.


class Stage(IntEnum):
    BUSY = 0  # In a loop over its own batches, or starting.
    RAN_OUT = 1  # It has no such batches left, though it may be in a pass.
    JUDGING = 2  # The loop is over, but it may have more to do before an edit.
    AT_EDIT = 3  # It has yet to pin the weights that the edit begins from.
    READY = 4  # Others may edit.


class Place(NamedTuple):
    """It is counted from a name, so that a restarted script comes to the same places."""

    origin: str
    epoch: int = 0
    loops: int = 0  # That have begun since the origin, or in the epoch.
    edits: int = 0  # Since the last of those.

    def number(self, stage: Stage) -> int:
        """At the origin's barrier, where 0 would begin anew."""
        return 1 + self._index() * len(Stage) + stage

    def recorded(self, stage: Stage) -> int:
        """In a job's records, which have one number for the two stages after a loop."""
        return self._index() * 4 + (0, 1, 1, 2, 3)[stage]

    def _index(self) -> int:
        loops = self.epoch * MOST_LOOPS + min(self.loops, MOST_LOOPS - 1)
        return loops * _MOST_EDITS + min(self.edits, _MOST_EDITS - 1)
