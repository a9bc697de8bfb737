"""What is left to write of a repeatable edit, after what others have written during its block.

The edit counts as made at the version that the block read. So the steps since stay on top of it,
and so does an edit that began from a later version.
"""

import numpy as np
import torch
from torch import Tensor

from paceline._conditions import Atom
from paceline._kept import Floats
from paceline.torch.model.encoding import decode
from paceline.torch.model.entries import atom_of, values_of
from paceline.torch.model.pin import Pin
from paceline.torch.state.edit_log import Moves
from paceline.torch.state.weight_change import Change


class PendingWeights:
    """Of one table."""

    def __init__(self, change: Change, pin: Pin) -> None:
        self.table, self._change, self._version = change.table, change, pin.version
        self._keys = np.array([0] if change.keys is None else change.keys).astype(np.int64)
        self._wanted = change.values.reshape(len(self._keys), -1)
        self._now = self._read(pin)
        self._without_steps = self._now.copy()
        self._is_due, self._added = self._wanted != self._now, self._wanted - self._now

    def __bool__(self) -> bool:
        return bool(self._added[self._is_due].any())

    def allow_for(self, other: Moves, its_version: float) -> None:
        """For an edit that the job has taken since the block began."""
        _, own, theirs = np.intersect1d(self._keys, other.keys, return_indices=True)
        if its_version >= self._version:
            self._is_due[own] &= ~other.is_changed[theirs]
        else:
            self._added[own] -= other.added[theirs]
            self._without_steps[own] += other.added[theirs]

    def look_at(self, newest: Pin) -> None:
        self._now = self._read(newest)

    def note_no_steps(self) -> None:
        """Only earlier edits have changed its values, so they can become the block's exactly."""
        self._without_steps, self._added = self._now.copy(), self._wanted - self._now

    def leave_moved(self) -> bool:
        """For when steps cannot be told from other writes. True if that leaves something out."""
        is_left = self._is_due & (self._now != self._without_steps)
        self._is_due &= ~is_left
        return bool((self._now != self._wanted)[is_left].any())

    def leave_forgotten(self) -> None:
        """A row that has expired has begun anew, and the change would take it further off."""
        off = self._now - self._wanted
        self._is_due &= np.abs(off + self._added) <= np.abs(off)

    def moves(self) -> Moves:
        return Moves(self._keys, self._is_due, self._added)

    def assignment(self) -> Atom:
        steps = self._now - self._without_steps
        return self._change.atom(np.where(self._is_due, self._wanted + steps, self._now))

    def addition(self) -> Atom:
        return self._change.atom(np.where(self._is_due, self._added, 0))

    def _read(self, pin: Pin) -> Floats:
        return self._change.read(pin).reshape(self._wanted.shape)


class PendingEntry:
    """A buffer or some extra state, which no step changes. What another edit has changed stays."""

    def __init__(self, name: str, wanted: bytes, pin: Pin) -> None:
        self._name, self._wanted = name, wanted
        self._as_read = self._now = values_of(pin, [name])[name]

    def __bool__(self) -> bool:
        return self._now != self._wanted

    def look_at(self, newest: Pin) -> None:
        self._now = values_of(newest, [self._name])[self._name]

    def assignment(self) -> Atom:
        values = as_read, wanted, now = [*map(decode, (self._as_read, self._wanted, self._now))]
        if self._now == self._as_read:
            return atom_of(self._name, wanted)
        if all(_is_like(it, now) for it in values):
            return atom_of(self._name, torch.where(now == as_read, wanted, now))
        return atom_of(self._name, now)


def _is_like(value: object, other: object) -> bool:
    if not (isinstance(value, Tensor) and isinstance(other, Tensor)):
        return False
    return (value.layout, value.shape, value.dtype) == (torch.strided, other.shape, other.dtype)
