"""When a file whose read has failed is worth another try."""

import math
import time
from collections.abc import Iterable

_SHORTEST_PAUSE, _LONGEST_PAUSE = 1.0, 60.0


class Failures:
    """By stamp, so a file that changes is tried at once. A pause ends only at a look."""

    def __init__(self) -> None:
        self._until: dict[int, float] = {}
        self._next_pause: dict[int, float] = {}

    def look(self, stamps: Iterable[int]) -> None:
        """Given those of the files that are there. One that was away is tried once it is back."""
        there, now = set(stamps), time.monotonic()
        self._until = {each: at for each, at in self._until.items() if each in there and at > now}
        self._next_pause = {each: at for each, at in self._next_pause.items() if each in there}

    def is_due(self, stamp: int) -> bool:
        return stamp not in self._until

    def note(self, stamp: int, is_proved_bad: bool) -> None:
        """Unless its bytes are proved bad, it is tried again after ever longer pauses."""
        if is_proved_bad:
            self._until[stamp] = math.inf
        elif self.is_due(stamp):
            pause = self._next_pause.get(stamp, _SHORTEST_PAUSE)
            self._until[stamp] = time.monotonic() + pause
            self._next_pause[stamp] = min(2 * pause, _LONGEST_PAUSE)
