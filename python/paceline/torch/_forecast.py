"""Tells from a model's inputs which rows it is about to look up, so that one read gets them all.

A model calls its embeddings one after another, and each would wait for the servers. But their ids
are nearly always cut from the model's inputs, in the same way each time. A forecast is only a hint:
a lookup takes its rows only if it has the very same ids.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from paceline.torch._lookups import Keys, Lookup
from paceline.torch._transfer import arrays_on_host

_ID_TYPES = frozenset(
    {torch.int64, torch.uint64, torch.int32, torch.int16, torch.uint8, torch.float32, torch.float64}
)


class _Cut(NamedTuple):
    """How ids are made from one of the inputs."""

    source: int
    part: tuple[slice, ...] = ()
    modulus: int | None = None  # As for hashing into a table.
    offsets: Keys | None = None  # One a column, as for fields that share a table.

    def apply(self, array: NDArray[Any]) -> Keys | None:
        if array.ndim < max(len(self.part), 1):
            return None
        keys = array[self.part].astype(np.int64, order="C")
        if self.modulus:
            keys %= self.modulus
        if self.offsets is not None:
            if self.offsets.shape != keys.shape[1:]:
                return None
            keys += self.offsets
        return keys.ravel()


class Forecast:
    def __init__(self) -> None:
        self._cuts: list[tuple[Lookup, _Cut]] = []
        self._inputs: list[Tensor] | None = None  # Of the call in progress.
        self._made: list[Lookup] = []
        self._ready: dict[str, list[tuple[Lookup, Tensor]]] = {}
        self._missed = False
        self._wrong_calls = 0

    def __bool__(self) -> bool:
        return bool(self._cuts)

    def begin(self, arguments: Any) -> list[Lookup]:
        """The lookups that a call with these arguments is expected to make."""
        inputs = self._inputs = list(_tensors_in(arguments))
        self._made, self._missed = [], False
        used = list({cut.source for _, cut in self._cuts if cut.source < len(inputs)})
        arrays = dict(zip(used, arrays_on_host([inputs[at] for at in used]), strict=True))
        with np.errstate(invalid="ignore"):
            expected = [
                Lookup(like.weight, like.table, keys, like.padding)
                for like, cut in self._cuts
                if cut.source in arrays and (keys := cut.apply(arrays[cut.source])) is not None
            ]
        return [each for each in expected if each.is_in_range()]

    def hold(self, lookups: Sequence[Lookup], rows: Sequence[Tensor]) -> None:
        self._ready = {}
        for each in zip(lookups, rows, strict=True):
            self._ready.setdefault(each[0].table, []).append(each)

    def take(self, lookup: Lookup, trained: bool) -> Tensor | None:
        if self._inputs is None:
            return None
        self._made.append(lookup)
        ready = self._ready.get(lookup.table, [])
        for at, (expected, rows) in enumerate(ready):
            if _are_alike(expected, lookup) and (rows.requires_grad or not trained):
                del ready[at]
                return rows if trained else rows.detach()
        self._missed = True
        return None

    def end(self) -> None:
        inputs, self._inputs = self._inputs, None
        if inputs is not None and (self._missed or any(self._ready.values())):
            self._wrong_calls += 1
            # Ever more seldom, since some ids cannot be foretold.
            if self._wrong_calls.bit_count() == 1:
                self._learn(arrays_on_host(inputs))
        self._made, self._ready = [], {}

    def _learn(self, inputs: list[NDArray[Any]]) -> None:
        with np.errstate(invalid="ignore"):
            cuts = [(each, _explain(each, inputs)) for each in self._made]
        self._cuts = [(lookup, cut) for lookup, cut in cuts if cut is not None]


def _are_alike(one: Lookup, other: Lookup) -> bool:
    same_use = one.weight is other.weight and one.padding == other.padding
    return same_use and one.keys.tobytes() == other.keys.tobytes()


def _tensors_in(value: Any) -> Iterator[Tensor]:
    if type(value) is Tensor:
        if value.dtype in _ID_TYPES and value.layout == torch.strided and not value.is_nested:
            yield value
    elif isinstance(value, Mapping):
        yield from _tensors_in(list(value.values()))
    elif isinstance(value, list | tuple):
        for each in value:
            yield from _tensors_in(each)
    elif hasattr(value, "__dataclass_fields__"):
        yield from _tensors_in([getattr(value, name, None) for name in value.__dataclass_fields__])


def _explain(lookup: Lookup, inputs: list[NDArray[Any]]) -> _Cut | None:
    for cut in _candidates(lookup, inputs) if len(lookup.keys) else ():
        keys = cut.apply(inputs[cut.source])
        if keys is not None and np.array_equal(keys, lookup.keys):
            return cut
    return None


def _candidates(lookup: Lookup, inputs: list[NDArray[Any]]) -> Iterator[_Cut]:
    """The plainest first."""
    keys = lookup.keys
    large = [(at, each) for at, each in enumerate(inputs) if each.ndim and each.size >= len(keys)]
    whole = [(at, each) for at, each in large if each.size == len(keys)]
    for modulus in dict.fromkeys([None, lookup.weight.tables.count]):
        yield from (_Cut(at, (), modulus) for at, _ in whole)
        for at, array in large:
            yield from (_Cut(at, index, modulus) for index in _slices(array, keys, modulus))
    for at, array in whole:
        yield _Cut(at, offsets=np.asarray(keys.reshape(array.shape)[0] - array[0].astype(np.int64)))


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
