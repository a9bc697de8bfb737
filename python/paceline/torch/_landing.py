"""Where an edit has left the values that it changed, which tells a projection from a decay.

A projection, such as clamping or normalising, leaves them with the same norm each time.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from paceline.torch._transfer import Floats

_OF_THE_CHANGE = 1e-3  # For a norm that the script has summed with errors, or added an epsilon to.
_MARGINS_TO_MOVE = 4


class Landing(NamedTuple):
    places: int  # A footprint by weights, not rows.
    norms: Sequence[float]
    margins: Sequence[float]
    moves: Sequence[float]  # By how much the edit changed each norm.

    @staticmethod
    def of(places: int, old: Floats, new: Floats, eps: float) -> "Landing | None":
        """Of the values that have changed. None if they have only been rounded anew."""
        if is_only_rounded(old, new, eps):
            return None
        rounding, norms = _rounding(eps), _norms(new)
        moves = [abs(now - then) for now, then in zip(norms, _norms(old), strict=True)]
        margins = [
            max(rounding * now, _OF_THE_CHANGE * min(move, now))
            for now, move in zip(norms, moves, strict=True)
        ]
        return Landing(places, norms, margins, moves)

    def is_where(self, other: "Landing", for_sure: bool) -> bool:
        """A norm that the edit has hardly moved would agree for any edit."""
        return any(
            abs(own - its) <= margin and (not for_sure or move > _MARGINS_TO_MOVE * margin)
            for own, its, margin, move in zip(
                self.norms, other.norms, self.margins, self.moves, strict=True
            )
        )


def is_only_rounded(old: Floats, new: Floats, eps: float) -> bool:
    return bool((np.abs(new - old) <= _rounding(eps) / 2 * np.abs(old)).all())


def _rounding(eps: float) -> float:
    return eps * (8 if eps < 1e-4 else 2)  # Narrow types are summed in float32.


def _norms(values: Floats) -> list[float]:
    sizes = np.abs(values, dtype=np.float64)
    return [float(sizes.mean()), math.sqrt(np.square(sizes).mean()), float(sizes.max())]
