"""Where an edit has left the values that it changed, which tells a projection from a decay.

A projection, such as clamping or normalising, leaves them with the same norm each time.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from paceline.torch._transfer import Floats

_ROUNDINGS = 8
_OF_THE_CHANGE = 1e-3  # For a norm that the script has summed with errors, or added an epsilon to.


class Landing(NamedTuple):
    places: int  # A footprint by weights, not rows.
    norms: Sequence[float]
    margins: Sequence[float]

    @staticmethod
    def of(places: int, old: Floats, new: Floats, eps: float) -> "Landing | None":
        """Of the values that have changed. None if they have only been rounded anew."""
        if (np.abs(new - old) <= _ROUNDINGS / 2 * eps * np.abs(old)).all():
            return None
        norms = _norms(new)
        margins = [
            max(_ROUNDINGS * eps * now, _OF_THE_CHANGE * min(abs(now - then), now))
            for now, then in zip(norms, _norms(old), strict=True)
        ]
        return Landing(places, norms, margins)

    def is_where(self, other: "Landing") -> bool:
        pairs = zip(self.norms, other.norms, self.margins, strict=True)
        return any(abs(own - its) <= margin for own, its, margin in pairs)


def _norms(values: Floats) -> list[float]:
    sizes = np.abs(values, dtype=np.float64)
    return [float(sizes.mean()), math.sqrt(np.square(sizes).mean()), float(sizes.max())]
