"""Which of a worker's steps the job still has, after any number of rollbacks.

A step is known here by its end, which is its clock plus one, as a name's position is. Clocks rise
through rollbacks too, so no two saved steps of one worker have the same end.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple


class _Branch(NamedTuple):
    """The steps between two rollbacks."""

    rollback: int  # The version of the first of those.
    base: int  # The position that it gave the name.
    above: float  # Its steps end above this, and those of earlier branches do not.


class StepHistory:
    def __init__(self, rollback: int, position: int) -> None:
        self._branches = [_Branch(rollback, position, -math.inf)]
        self._begun = 0
        self.pushed: int | None = None  # The latest step since the latest rollback.

    @property
    def base(self) -> int:
        """The name's position in the latest rollback's checkpoint."""
        return self._branches[-1].base

    def note_position(self, rollback: int, position: int) -> None:
        """It must hear of each rollback before a step that begins after it is pushed."""
        if rollback > self._branches[-1].rollback:
            self.pushed = None
            self._branches.append(_Branch(rollback, position, self._begun))

    def note_begun(self, end: int) -> None:
        self._begun = max(self._begun, end)

    def last_kept(self, ends: Sequence[int]) -> int | None:
        """Its place among those steps, which are in order."""
        for above, last in self._kept(self._branches):
            place = bisect_right(ends, last) - 1
            if place >= 0 and ends[place] > above:
                return place
        return None

    def is_any_undone(self, ends: Iterable[int], since: int) -> bool:
        """By a rollback after that version."""
        known = max(sum(it.rollback <= since for it in self._branches), 1)
        then, now = list(self._kept(self._branches[:known])), list(self._kept(self._branches))
        return then != now and any(_holds(then, end) and not _holds(now, end) for end in ends)

    @staticmethod
    def _kept(branches: list[_Branch]) -> Iterator[tuple[float, float]]:
        """Ranges of ends, the latest first. Each holds its second number, and not its first."""
        last = math.inf
        for branch in reversed(branches):
            if last > branch.above:
                yield branch.above, last
                last = branch.base


def _holds(ranges: list[tuple[float, float]], end: int) -> bool:
    """No step ends at 0 or below."""
    return end <= 0 or any(above < end <= last for above, last in ranges)
