"""Finds how the ids of a lookup were cut from a model's inputs."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from paceline._packed import Keys

_MOST_TRIES = 32  # Of inputs, for each kind of cut, so that many tables take a time in proportion.


class Cut(NamedTuple):
    """How ids are made from one of the inputs."""

    source: int
    part: tuple[slice, ...] = ()
    modulus: int | None = None  # As for hashing into a table.
    offsets: Keys | None = None  # One a column, as for fields that share a table.

    def apply(self, array: NDArray[Any]) -> NDArray[Any]:
        """Raises IndexError or ValueError if the input has another form."""
        ids = array[self.part]
        if self.modulus:
            ids = ids.astype(np.int64) % self.modulus
        return ids if self.offsets is None else ids.astype(np.int64) + self.offsets


class Search:
    """An input is tried whole only if it begins and ends as the keys do."""

    def __init__(self, inputs: list[NDArray[Any]]) -> None:
        self._inputs = inputs
        self._latest = 0  # Models mostly use their inputs in order, so the search begins here.
        self._sizes = np.array([it.size if it.ndim else 0 for it in inputs], np.int64)
        self._widths = np.array(
            [it[0].size if it.ndim and it.size else 1 for it in inputs], np.int64
        )
        corners = np.zeros((3, len(inputs)), np.int64)
        with np.errstate(invalid="ignore"):
            for at in np.flatnonzero(self._sizes):
                corners[:, at] = inputs[at].flat[[0, self._widths[at] - 1, -1]].astype(np.int64)
        self._firsts, self._first_rows_ends, self._lasts = corners

    def cut_for(self, keys: Keys, count: int | None) -> Any:
        """The cut that gives these keys of a table of `count` rows, or None."""
        with np.errstate(invalid="ignore"):
            for cut in self._candidates(keys, count) if len(keys) else ():
                ids = cut.apply(self._inputs[cut.source]).astype(np.int64)
                if np.array_equal(ids.ravel(), keys):
                    self._latest = cut.source
                    return cut
        return None

    def _candidates(self, keys: Keys, count: int | None) -> Iterator[Cut]:
        """The plainest first."""
        is_whole, moduli = self._sizes == len(keys), dict.fromkeys([None, count])
        for modulus in moduli:
            firsts, lasts = (it % modulus if modulus else it for it in (self._firsts, self._lasts))
            for at in self._tries(is_whole & (firsts == keys[0]) & (lasts == keys[-1])):
                yield Cut(at, (), modulus)
        for modulus in moduli:
            for at in self._tries(self._sizes > len(keys)):
                yield from (Cut(at, it, modulus) for it in _slices(self._inputs[at], keys, modulus))
        # The last column has one offset. Arrays wrap around in silence, as a model's ids do.
        offsets = keys.take(self._widths - 1, mode="clip") - self._first_rows_ends
        for at in self._tries(is_whole & (self._lasts + offsets == keys[-1])):
            array = self._inputs[at]
            yield Cut(at, offsets=keys.reshape(array.shape)[:1] - array[:1].astype(np.int64))

    def _tries(self, fits: NDArray[np.bool_]) -> list[int]:
        places = np.flatnonzero(fits)
        first = int(places.searchsorted(self._latest))
        return [int(it) for it in np.roll(places, -first)[:_MOST_TRIES]]


def _slices(array: NDArray[Any], keys: Keys, modulus: int | None) -> Iterator[tuple[slice, ...]]:
    """Those along one axis that begin and end as `keys` do."""
    for axis, length in enumerate(array.shape):
        width, rest = divmod(len(keys), array.size // length)
        if rest or width == length:
            continue
        along = np.moveaxis(array, axis, -1)
        corners = [(0,) * (array.ndim - 1), (-1,) * (array.ndim - 1)]
        ends = np.array([along[corner] for corner in corners]).astype(np.int64)
        firsts, lasts = ends % modulus if modulus else ends
        fits = (firsts[: length - width + 1] == keys[0]) & (lasts[width - 1 :] == keys[-1])
        for start in np.flatnonzero(fits).tolist():
            yield (*[slice(None)] * axis, slice(start, start + width))
