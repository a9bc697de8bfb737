"""Tells weights that were set from those that the same code may have drawn with another seed."""

import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from paceline.torch._transfer import to_host

_FEWEST, _MOST = 32, 2**16  # Of the values that are compared.
_ERRORS = 10  # Two draws are so many standard errors apart less than once in 10^10.


class Sample(NamedTuple):
    size: int
    moments: list[float]
    errors: list[float]
    is_whole: bool  # One whole number throughout, which a draw of float32 all but never gives.

    @staticmethod
    def of(weight: Tensor) -> "Sample":
        flat = weight.detach().reshape(-1)
        values = to_host([flat[:: len(flat) // _MOST + 1]])[0].astype(np.float64)
        if not len(values) or not np.isfinite(values).all():
            return Sample(0, [], [], False)
        powers = values, np.square(values)
        errors = [float(it.std()) / math.sqrt(len(it)) for it in powers]
        is_whole = weight.dtype == torch.float32 and (values == values[0].round()).all()
        return Sample(len(values), [float(it.mean()) for it in powers], errors, bool(is_whole))

    def is_unlike(self, other: "Sample") -> bool:
        if not self.size or self.size != other.size:
            return False
        if self.size < _FEWEST:
            return (self.is_whole or other.is_whole) and self.moments != other.moments
        return any(
            not math.isclose(own, its, rel_tol=1e-4, abs_tol=_ERRORS * math.hypot(*errors))
            for own, its, *errors in zip(
                self.moments, other.moments, self.errors, other.errors, strict=True
            )
        )
