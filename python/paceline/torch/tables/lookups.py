"""Turns the rows that were read into tensors whose gradients go back to their tables."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline.torch.tables.devices import Floats, Kind, arrays_on_host, moved_like, to_devices
from paceline.torch.tables.gradient import Part, are_many
from paceline.torch.tables.intercept import plain, refuse_tracing, uncompiled
from paceline.torch.tables.rows import Rows

Read = Callable[[Packed], Mapping[Any, Floats]]


class Lookup(NamedTuple):
    """One call of a module. Repeated ids stay, since the library reads them once and sums them."""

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

    def run(self) -> list[Tensor]:
        """For each table, a matrix with a row for each id. It takes one read at most."""
        if self.rows.source is not None:
            return self.rows.source.look_up(self)
        return self.read_with(self.rows.read)

    def read_with(self, read: Read) -> list[Tensor]:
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
    """With each table once. If they are many, each key comes once too, in order."""
    wanted = Packed.join([each.ids for each in lookups]).merged()
    if not _are_many(lookups):
        return wanted
    return Packed.of(wanted.tables, [np.unique(keys) for keys in wanted.split()])


def read_rows(lookups: Sequence[Lookup], read: Read) -> list[list[Tensor]]:
    """For each lookup, a matrix for each of its tables. It calls `read` once."""
    found, matrices = read(asked := keys_to_read(lookups)), []
    distinct = asked.by_table() if _are_many(lookups) else None
    used = dict.fromkeys(asked.tables, 0)
    for lookup in lookups:
        for table, keys in zip(lookup.ids.tables, lookup.ids.split(), strict=True):
            start = used[table]
            used[table] = end = start + len(keys)
            places = slice(start, end) if distinct is None else distinct[table].searchsorted(keys)
            matrices.append(torch.from_numpy(found[table][places]))
    with plain():
        kinds: list[Kind] = [
            (it.weight.device, it.weight.dtype) for it in lookups for _ in it.ids.tables
        ]
        return _tracked(lookups, _by_lookup(lookups, to_devices(matrices, kinds)))


def _are_many(lookups: Sequence[Lookup]) -> bool:
    return are_many(
        it.rows.dims[table] * count
        for it in lookups
        for table, count in zip(it.ids.tables, it.ids.counts, strict=True)
    )


def _by_lookup(lookups: Sequence[Lookup], matrices: Sequence[Any]) -> list[list[Any]]:
    each = iter(matrices)
    return [list(islice(each, len(lookup.ids.tables))) for lookup in lookups]


def _tracked(lookups: Sequence[Lookup], rows: list[list[Tensor]]) -> list[list[Tensor]]:
    places = [at for at, it in enumerate(lookups) if rows[at] and it.is_trained()]
    if places:
        trained, matrices = [lookups[at] for at in places], [it for at in places for it in rows[at]]
        results = _Track.apply(trained, matrices, *(it.weight for it in trained))
        for at, own in zip(places, _by_lookup(trained, results), strict=True):
            rows[at] = own
    return rows


def _batch_of(lookup: Lookup) -> object:
    source = lookup.rows.source
    return None if source is None else source.batch


class _Track(torch.autograd.Function):
    """One node for all the lookups of a read, since a node costs more than a small lookup."""

    @staticmethod
    def forward(context: Any, lookups: list[Lookup], matrices: list[Tensor], *_: Tensor) -> Any:
        context.lookups, context.batch = lookups, _batch_of(lookups[0])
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
        for at, own in enumerate(_by_lookup(lookups, gradients)):
            if lookups[at].is_frozen():
                continue
            # backward(inputs=...) may ask for only some of the weights.
            if is_compiled or torch._C._will_engine_execute_node(context.next_functions[at][0]):
                lookups[at].rows.gradient += _parts(lookups[at], own)
        return (None,) * (2 + len(lookups))


def _parts(lookup: Lookup, gradients: Sequence[Tensor | None]) -> Iterator[Part]:
    """Copies, since autograd may hand the same memory to a parameter's .grad."""
    for table, keys, values in zip(lookup.ids.tables, lookup.ids.split(), gradients, strict=True):
        if values is None:
            continue
        if lookup.padding is None:
            yield Part(table, keys, values.detach().clone(memory_format=torch.contiguous_format))
        else:
            kept = np.flatnonzero(keys != lookup.padding)
            places = moved_like(torch.from_numpy(kept), values)
            yield Part(table, keys[kept], values.detach().index_select(0, places))
