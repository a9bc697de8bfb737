"""Tells a change by hand that builds on a weight's values from one that sets them anew."""

import math

import numpy as np
import torch

from paceline.torch._changes import Change
from paceline.torch._edit_log import Edit
from paceline.torch._landing import is_only_rounded

_MOST = 2**16  # Of the values that are compared.
_CHANCE = 1e-9  # That a new draw passes for one that builds on the old.
_ROUNDING = 4 * torch.finfo(torch.float32).eps


def builds_on(change: Change, edit: Edit, earlier: Edit) -> bool:
    """`change` is part of `edit`, and began from what `earlier` had left."""
    table, at = change.table, np.flatnonzero(change.old != change.new)
    at = at[:: len(at) // _MOST + 1]
    old, new = (it.reshape(-1)[at].astype(np.float64) for it in (change.old, change.new))
    if not (change.dtype.is_floating_point and np.isfinite([old, new]).all()):
        return False
    if is_only_rounded(change.old, change.new, torch.finfo(change.dtype).eps):
        return False  # As by normalising again.
    if not new.any():  # Pruning finds other places each time.
        places = {edit.footprints[table], earlier.footprints[table]}
        return len(places) == 2 and all(places)
    margin = _ROUNDING * np.abs([old, new]).max()
    if np.ptp(new - old) <= margin:
        if np.ptp(old) > 4 * margin:
            return True
        factor = earlier.factors.get(table)
        first = old[0] / factor if factor else 0  # A change from zero has no factor.
        return bool(abs((new[0] - old[0]) - (old[0] - first)) <= 4 * margin)
    if table in edit.factors:  # A seeded draw with another spread looks like a scaling too.
        return table in earlier.factors
    if len(old) < 3 or not (np.ptp(old) and np.ptp(new)):
        return False
    unexplained = max(1 - np.corrcoef(old, new)[0, 1] ** 2, _ROUNDING**2)
    return (len(old) - 2) / 2 * math.log(unexplained) < math.log(_CHANCE)
