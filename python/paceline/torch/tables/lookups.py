"""Turns the rows that were read into tensors whose gradients go back to their tables."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, compress, islice
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline._repeats import Numbered, by_hashing, without_repeats
from paceline.torch.tables.devices import (
    Floats,
    arrays_on_host,
    copy_of,
    moved_like,
    to_devices,
)
from paceline.torch.tables.distinct import Distinct, by_sorting
from paceline.torch.tables.gradient import Part
from paceline.torch.tables.intercept import outside_modes, plain, refuse_tracing, uncompiled
from paceline.torch.tables.pooling import Found
from paceline.torch.tables.rows import Rows

Read = Callable[[Packed], Mapping[Any, Floats]]


class Lookup(NamedTuple):
    """One call of a module."""

    weight: Tensor
    rows: Rows
    ids: Packed
    padding: int | None = None  # The id that gets no gradient.

    def is_trained(self) -> bool:
        return torch.is_grad_enabled() and not self.is_frozen()

    def is_frozen(self) -> bool:
        with plain():
            return not self.weight.requires_grad

    def is_in_range(self) -> bool:
        count, keys = self.rows.count, self.ids.keys
        return count is None or not len(keys) or keys.view(np.uint64).max() < count

    def require_in_range(self) -> None:
        if not self.is_in_range():
            raise IndexError(
                f"{self.rows} has {self.rows.count} rows, but got ids {self.ids.keys.min()} to "
                f"{self.ids.keys.max()}"
            )

    def with_ids(self, ids: Packed) -> "Lookup":
        return Lookup(self.weight, self.rows, ids, self.padding)

    def run(self) -> list[Found]:
        """The rows of each table. It takes one read at most."""
        if self.rows.source is not None:
            return self.rows.source.look_up(self)
        return self.read_with(self.rows.read)

    def read_with(self, read: Read) -> list[Found]:
        """`read` is for rows that are not in this process."""
        self.require_in_range()
        return read_rows([self], read if self.rows.is_remote else self.rows.read)[0]


def pack_ids(tables: Sequence[str], ids: Sequence[Tensor]) -> Packed:
    refuse_tracing()
    for dtype in {each.dtype for each in ids}:
        require_integers(dtype)
    return Packed.of(tables, arrays_on_host(ids))


def require_integers(dtype: torch.dtype) -> None:
    if dtype.is_floating_point or dtype.is_complex or dtype == torch.bool:
        raise InvalidArgument(f"ids must be integers, not {dtype}")


def keys_to_read(lookups: Sequence[Lookup]) -> Packed:
    """As read_rows would ask for them."""
    return _numbered(lookups, is_early=True).ids.merged() if lookups else Packed()


def read_rows(lookups: Sequence[Lookup], read: Read) -> list[list[Found]]:
    """For each lookup, the rows of each of its tables. It calls `read` once."""
    ids, places = _numbered(lookups)
    found, matrices, used = read(ids.merged()), [], Counter[str]()
    for table, count in zip(ids.tables, ids.counts, strict=True):
        rows = found[table]
        if count < len(rows):
            used[table] += count
            rows = rows[used[table] - count : used[table]]
        matrices.append(torch.from_numpy(rows))
    with plain():
        kinds = []
        for lookup in lookups:
            kinds += [(lookup.weight.device, lookup.weight.dtype)] * len(lookup.ids.tables)
        results: list[Any] = _tracked(lookups, ids, to_devices(matrices, kinds))
    for at, each in places.items():
        results[at] = Distinct(results[at], torch.as_tensor(each, device=kinds[at][0]))
    return _by_lookup(lookups, results)


def _numbered(lookups: Sequence[Lookup], is_early: bool = False) -> Numbered:
    weight, rows, *_ = lookups[0]
    with plain():
        number = partial(by_sorting, weight.device) if weight.is_cuda else by_hashing
    shards = 1 if rows.source is None else rows.source.shards
    dims = [it.rows.dims[table] for it in lookups for table in it.ids.tables]
    ids = Packed.join([it.ids for it in lookups])
    with outside_modes():
        return without_repeats(ids, dims, partial(number, shards), rows, is_early)


def _by_lookup(lookups: Sequence[Lookup], matrices: Iterable[Any]) -> list[list[Any]]:
    each = iter(matrices)
    return [list(islice(each, len(lookup.ids.tables))) for lookup in lookups]


def _tracked(lookups: Sequence[Lookup], ids: Packed, matrices: list[Tensor]) -> list[Tensor]:
    is_trained = [it.is_trained() and bool(it.ids.tables) for it in lookups]
    if trained := list(compress(lookups, is_trained)):
        each = _by_lookup(lookups, range(len(matrices)))
        places = list(chain.from_iterable(compress(each, is_trained)))
        keys, own = ids.split(), [matrices[at] for at in places]
        parts = [(ids.tables[at], keys[at]) for at in places]
        results = _Track.apply(trained, parts, own, *(it.weight for it in trained))
        for at, result in zip(places, results, strict=True):
            matrices[at] = result
    return matrices


def _batch_of(lookup: Lookup) -> object:
    source = lookup.rows.source
    return None if source is None else source.batch


class _Track(torch.autograd.Function):
    """One node for all the lookups of a read, since a node costs more than a small lookup."""

    @staticmethod
    def forward(context: Any, lookups: list[Lookup], keys: Any, matrices: Any, *_: Tensor) -> Any:
        context.lookups, context.keys, context.batch = lookups, keys, _batch_of(lookups[0])
        context.set_materialize_grads(False)  # Rows that the loss did not use are not touched.
        return tuple(matrices)

    @staticmethod
    @uncompiled
    def backward(context: Any, *gradients: Tensor | None) -> Any:
        lookups: list[Lookup] = context.lookups
        if context.batch is not _batch_of(lookups[0]):
            raise InvalidArgument(
                "backward() has reached rows that were looked up outside this batch. Call it in "
                "each batch, before step(), and keep no loss or rows for later"
            )
        is_compiled = not isinstance(context, torch.autograd.function.FunctionCtx)
        for at, own in enumerate(_by_lookup(lookups, zip(context.keys, gradients, strict=True))):
            if lookups[at].is_frozen():
                continue
            # backward(inputs=...) may ask for only some of the weights.
            if is_compiled or torch._C._will_engine_execute_node(context.next_functions[at][0]):
                lookups[at].rows.gradient += _parts(lookups[at], own)
        return (None,) * (3 + len(lookups))


def _parts(lookup: Lookup, gradients: Sequence[tuple[Any, Tensor | None]]) -> Iterator[Part]:
    """Copies, since autograd may hand the same memory to a parameter's .grad."""
    for (table, keys), values in gradients:
        if values is None:
            continue
        if lookup.padding is None:
            yield Part(table, keys, copy_of(values))
        else:
            kept = np.flatnonzero(keys != lookup.padding)
            places = moved_like(torch.from_numpy(kept), values)
            yield Part(table, keys[kept], values.detach().index_select(0, places))
