"""Tells from a model's inputs which rows it is about to look up, so that one read gets them all.

A model calls its embeddings one after another, and each would wait for the servers. But their ids
are nearly always cut from the model's inputs, in the same way each time. A forecast is only a hint:
a lookup takes its rows only if it has the very same ids.
"""

import copy
import sys
import threading
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import compress, pairwise, takewhile
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from paceline._cuts import Cut, Search
from paceline._packed import Packed
from paceline.torch.tables.devices import arrays_on_host
from paceline.torch.tables.lookups import Lookup
from paceline.torch.tables.pooling import Found

_ID_TYPES = frozenset(
    {torch.int64, torch.uint64, torch.int32, torch.int16, torch.uint8, torch.float32, torch.float64}
)
_PLAIN = frozenset({int, float, str, bytes})


class Recipe:
    """How the ids of some lookups were cut from the inputs. It leaves out those that were not."""

    def __init__(self, inputs: Sequence[NDArray[Any]] = (), made: Sequence[Lookup] = ()) -> None:
        self._learnt: list[tuple[Lookup, list[Cut]]] = []
        search = Search(list(inputs))
        for lookup in made:
            parts = lookup.ids.split()
            cuts = list(takewhile(bool, (search.cut_for(it, lookup.rows.count) for it in parts)))
            if cuts and len(cuts) == len(parts):
                self._learnt.append((lookup, cuts))
        self._sources = list({cut.source for _, cuts in self._learnt for cut in cuts})

    def lookups_for(self, inputs: Sequence[Any]) -> list[Lookup]:
        used = [at for at in self._sources if at < len(inputs)]
        arrays = dict(zip(used, on_host([inputs[at] for at in used]), strict=True))
        expected = []
        with np.errstate(invalid="ignore"):
            for lookup, cuts in self._learnt:
                with suppress(LookupError, ValueError):
                    parts = [cut.apply(arrays[cut.source]) for cut in cuts]
                    expected.append(lookup.with_ids(Packed.of(lookup.ids.tables, parts)))
        return expected


class Forecast:
    def __init__(self) -> None:
        self._recipe = Recipe()
        self._inputs: list[Any] | None = None  # Of the call in progress.
        self._made: list[Lookup] = []
        self._ready: dict[int, list[tuple[Lookup, list[Found]]]] = {}  # By their Rows' id.
        self._missed = False
        self._wrong_calls = 0
        self._taking = threading.Lock()  # A model may run its parts in several threads.

    def begin(self, arguments: Any) -> list[Lookup]:
        """The lookups that a call with these arguments is expected to make."""
        self._inputs = inputs_in(arguments)
        self._made, self._ready, self._missed = [], {}, False
        return [it for it in self._recipe.lookups_for(self._inputs) if it.is_in_range()]

    def hold(self, lookups: Sequence[Lookup], rows: Sequence[list[Found]]) -> None:
        for each in zip(lookups, rows, strict=True):
            self._ready.setdefault(id(each[0].rows), []).append(each)

    def forget_rows(self) -> None:
        """For another version. After Ctrl-C in a call, PyTorch runs no hook that would end()."""
        self._ready = {}

    def take(self, lookup: Lookup) -> list[Found] | None:
        if self._inputs is None or not lookup.ids.tables:
            return None
        self._made.append(lookup)
        trained = lookup.is_trained()
        ready = self._ready.get(id(lookup.rows), [])
        with self._taking:
            for at, (expected, rows) in enumerate(ready):
                if _are_alike(expected, lookup) and (rows[0].requires_grad or not trained):
                    del ready[at]
                    is_as_wanted = trained == rows[0].requires_grad
                    return rows if is_as_wanted else [it.detach() for it in rows]
        self._missed = True
        return None

    def end(self) -> None:
        inputs, self._inputs = self._inputs, None
        if inputs is not None and (self._missed or any(self._ready.values())):
            self._wrong_calls += 1
            # Ever more seldom, since some ids cannot be foretold.
            if self._wrong_calls.bit_count() == 1:
                self._recipe = Recipe(on_host(inputs), self._made)
        self._made, self._ready = [], {}


def _are_alike(one: Lookup, other: Lookup) -> bool:
    return one.padding == other.padding and one.ids.is_same(other.ids)


def inputs_in(value: Any) -> list[Any]:
    """The tensors, arrays and columns of Arrow that may hold ids."""
    if type(value) is Tensor:
        is_plain = value.layout == torch.strided and not value.is_nested
        return [value] if is_plain and value.dtype in _ID_TYPES else []
    if isinstance(value, np.ndarray):
        return [np.asarray(value)] if value.dtype.kind in "iuf" else []
    if isinstance(value, Mapping):
        return inputs_in(list(value.values()))
    if isinstance(value, list | tuple):  # One of numbers or of lines may be long.
        return [it for each in value if type(each) not in _PLAIN for it in inputs_in(each)]
    if hasattr(type(value), "offset_per_key"):
        # TorchRec's KeyedJaggedTensor caches what it is asked, and the model may yet change it.
        ends, ids = copy.copy(value).offset_per_key(), value.values()
        return inputs_in([ids[start:end] for start, end in pairwise(ends)])
    if hasattr(type(value), "__dataclass_fields__"):
        return inputs_in([getattr(value, name, None) for name in value.__dataclass_fields__])
    if (arrow := sys.modules.get("pyarrow")) and isinstance(value, arrow.Table):
        numbers = (getattr(it, "value_type", it) for it in value.schema.types)
        return list(compress(value.columns, map(arrow.types.is_integer, numbers)))
    return []


def on_host(inputs: Sequence[Any]) -> list[NDArray[Any]]:
    tensors = iter(arrays_on_host([it for it in inputs if type(it) is Tensor]))
    return [next(tensors) if type(it) is Tensor else _as_array(it) for it in inputs]


def _as_array(column: Any) -> NDArray[Any]:
    """Of a column of lists, their members end to end."""
    if not isinstance(column, np.ndarray) and column.type.num_fields:
        column = column.combine_chunks().flatten()
    return np.asarray(column)
