"""Turns the rows that were read into tensors whose gradients go back to their tables."""

from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch._intercept import unintercepted
from paceline.torch._transfer import Floats, to_devices

if TYPE_CHECKING:
    from paceline.torch._stand_in import StandIn

Keys = NDArray[np.int64]


class Lookup(NamedTuple):
    """A row for each key. Repeats stay, since the library reads them once and sums them."""

    weight: "StandIn"
    table: str
    keys: Keys  # Flat, and not shared with the script.
    padding: int | None = None  # The key that gets no gradient.

    def is_in_range(self) -> bool:
        count = self.weight.shared.tables.count
        return count is None or not len(self.keys) or self.keys.view(np.uint64).max() < count

    def require_in_range(self) -> None:
        if not self.is_in_range():
            raise IndexError(
                f"{self.table} has {self.weight.tables.count} rows, but got ids "
                f"{self.keys.min()} to {self.keys.max()}"
            )


def keys_of(ids: Tensor) -> Keys:
    """`ids` are on the host. A negative id is the same 64 bits."""
    if ids.is_floating_point() or ids.is_complex() or ids.dtype == torch.bool:
        raise InvalidArgument(f"ids must be integers, not {ids.dtype}")
    return ids.numpy().astype(np.int64, order="C").ravel()


def read_rows(
    lookups: Sequence[Lookup], read: Callable[[dict[str, Keys]], Mapping[Any, Floats]]
) -> list[Tensor]:
    """Calls `read` once. Each result has the device and the type of its weight."""
    keys: dict[str, Keys] = {}
    starts = []
    for _, table, own, _ in lookups:
        earlier = keys.get(table)
        starts.append(0 if earlier is None else len(earlier))
        keys[table] = own if earlier is None else np.concatenate([earlier, own])
    tables = read(keys)
    rows = [
        torch.from_numpy(tables[each.table][start : start + len(each.keys)])
        for each, start in zip(lookups, starts, strict=True)
    ]
    with unintercepted():
        kinds = [(each.weight.device, each.weight.dtype) for each in lookups]
    return tracked(lookups, to_devices(rows, kinds))


def tracked(lookups: Sequence[Lookup], rows: list[Tensor]) -> list[Tensor]:
    with unintercepted():
        trained = [at for at, each in enumerate(lookups) if each.weight.requires_grad]
        if trained and torch.is_grad_enabled():
            chosen = [lookups[at] for at in trained]
            weights = (each.weight for each in chosen)
            results = _Track.apply(chosen, [rows[at] for at in trained], *weights)
            for at, result in zip(trained, results, strict=True):
                rows[at] = result
    return rows


class _Track(torch.autograd.Function):
    """One node of the graph for all tables. It saves no tensor, so it can be run many times."""

    @staticmethod
    def forward(context: Any, lookups: list[Lookup], rows: list[Tensor], *_: Tensor) -> Any:
        context.lookups = lookups
        context.set_materialize_grads(False)  # Rows that the loss did not use are not touched.
        return tuple(rows)

    @staticmethod
    def backward(context: Any, *gradients: Tensor | None) -> Any:
        parts = zip(context.lookups, gradients, context.next_functions, strict=True)
        for (weight, table, keys, padding), gradient, (leaf, _) in parts:
            # backward(inputs=...) may leave a weight out.
            if gradient is not None and torch._C._will_engine_execute_node(leaf):
                weight.shared.gradients.add(table, keys, gradient, padding)
        return (None,) * len(context.needs_input_grad)
