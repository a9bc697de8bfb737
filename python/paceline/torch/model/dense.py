"""A model's dense tables, beside the values that the job last gave them."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline.torch.model.inventory import Inventory
from paceline.torch.tables.devices import Floats, differing, to_host, typed_like
from paceline.torch.tables.intercept import outside_modes, plain
from paceline.torch.tables.tripwire import untripped


class Dense:
    """Parameters, and the buffers that steps change. A change is found by value."""

    def __init__(self, inventory: Inventory) -> None:
        self.parameters, self.buffers = inventory.parameters, inventory.buffers
        self.names = [*self.parameters, *self.buffers]
        self.as_read: dict[str, Tensor] = {}
        self._own = {name: slot.get() for name, slot in self.buffers.items()}
        with plain():
            self._shapes = dict(zip(self.names, map(Tensor.size, self.tensors()), strict=True))

    def tensors(self, names: Collection[str] | None = None) -> list[Tensor]:
        parameters, buffers = self.parameters, self.buffers
        wanted = self.names if names is None else names
        return [parameters[it] if it in parameters else buffers[it].get() for it in wanted]

    def values_in(self, read: Mapping[Any, Floats], names: Collection[str]) -> list[Tensor]:
        with plain(), outside_modes():
            arrays = [read[name].reshape(self._shapes[name]) for name in names]
            return typed_like(arrays, self.tensors(names))

    def load(
        self,
        read: Mapping[Any, Floats],
        names: Collection[str],
        quietly: bool,
        same: Collection[str] = (),
    ) -> None:
        """`quietly` is for a batch that is under way: autograd must not hear of the write."""
        self.forget(names)  # In case Ctrl-C comes halfway.
        values = dict(zip(names, self.values_in(read, names), strict=True))
        self.write({name: it for name, it in values.items() if name not in same}, quietly)
        self.as_read |= values

    def same_in(self, read: Mapping[Any, Floats], names: Sequence[str]) -> set[str]:
        """Parameters that need no write, which would spoil a graph that outlasts step()."""
        names = [it for it in names if it in self.parameters]
        with plain():
            places = differing(self.tensors(names), self.values_in(read, names))
        return set(names) - {names[at] for at in places}

    def write(self, values: Mapping[str, Tensor], quietly: bool) -> None:
        with plain(), outside_modes():
            for name in self.buffers.keys() & values.keys():
                self._take_back(name)
            if tensors := [it.data if quietly else it.detach() for it in self.tensors(values)]:
                torch._foreach_copy_(tensors, list(values.values()))
        torch.clear_autocast_cache()  # It would go on giving casts of the old values.

    def forget(self, names: Collection[str]) -> None:
        """They count as unchanged."""
        for name in names:
            self.as_read.pop(name, None)

    def changed(self, names: Collection[str]) -> list[str]:
        known = [name for name in names if name in self.as_read]
        with plain(), untripped():
            places = differing(self.tensors(known), [self.as_read[name] for name in known])
        return [known[at] for at in places]

    def atoms(self, names: Collection[str]) -> list[Atom]:
        with plain():
            self.require_same_shapes(names)
            return list(
                zip(names, (it.ravel() for it in to_host(self.tensors(names))), strict=True)
            )

    def require_same_shapes(self, names: Collection[str]) -> None:
        for name, tensor in zip(names, self.tensors(names), strict=True):
            if tensor.shape != self._shapes[name]:
                raise InvalidArgument(
                    f"{name} has the shape {tuple(self._shapes[name])} in the job, and cannot take "
                    f"{tuple(tensor.shape)}"
                )

    def _take_back(self, name: str) -> None:
        """A module may have put another tensor in a buffer's place, even one of its inputs."""
        slot = self.buffers[name]
        tensor, shape = slot.get(), self._shapes[name]
        if tensor is not self._own[name] or tensor.shape != shape or tensor.requires_grad:
            self._own[name] = torch.empty(shape, dtype=tensor.dtype, device=tensor.device)
            setattr(slot.module, slot.key, self._own[name])
