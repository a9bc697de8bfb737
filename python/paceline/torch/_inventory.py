"""Lists what a model has to keep in a job, by table name."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import torch
from torch import Tensor, nn

from paceline import TableInfo
from paceline._errors import InvalidArgument
from paceline._options import Constant
from paceline.torch._convert import Conversion, conversion_of
from paceline.torch._names import match_names, plain_name
from paceline.torch._stand_in import StandIn
from paceline.torch._tables import Tables

_EXACT_INTEGERS = 2**24  # In float32.


class Slot(NamedTuple):
    """Where a buffer is. Modules may put a new tensor there."""

    module: nn.Module
    key: str

    def get(self) -> Tensor:
        buffer = self.module._buffers[self.key]
        assert buffer is not None
        return buffer


@dataclass
class Converted:
    weight: Tensor
    conversion: Conversion

    def stand_in(self, table: str) -> StandIn:
        """From here on the weight's values are elsewhere."""
        weight, conversion = self.weight, self.conversion
        if not isinstance(weight, StandIn):
            count, dim = weight.shape
            weight = StandIn.take_over(weight, Tables({table: dim}, Constant(), count), True)
        weight.tables.rename(table)
        weight.tables.optimizer, weight.tables.options = conversion.optimizer, conversion.options
        return weight


@dataclass
class Inventory:
    parameters: dict[str, Tensor] = field(default_factory=dict)
    buffers: dict[str, Slot] = field(default_factory=dict)
    unstorable: dict[str, Slot] = field(default_factory=dict)  # Buffers that float32 would spoil.
    converted: dict[str, Converted] = field(default_factory=dict)
    collections: list[StandIn] = field(default_factory=list)

    def stand_ins(self) -> list[StandIn]:
        return [*self.collections, *(each.stand_in(name) for name, each in self.converted.items())]

    def tables(self) -> list[str]:
        return [*self.parameters, *self.buffers, *self.converted, *self._dims()]

    def _dims(self) -> dict[str, int]:
        return {name: dim for each in self.collections for name, dim in each.tables.dims.items()}

    def require_stored(self, stored: Mapping[str, TableInfo], holder: str, strict: bool) -> None:
        """If not `strict`, parameters and buffers that are not stored are left out."""
        if not strict:
            self.parameters = {name: it for name, it in self.parameters.items() if name in stored}
            self.buffers = {name: it for name, it in self.buffers.items() if name in stored}
        if missing := [name for name in self.tables() if name not in stored]:
            raise InvalidArgument(
                f"{holder} has no tables for {missing}. With strict=False, parameters and buffers "
                "that it lacks keep their present values"
            )
        for name, dim in self._dims().items():
            if stored[name].dim != dim:
                raise InvalidArgument(
                    f"table '{name}' has {_form(stored[name])}, not rows of {dim}"
                )


def unwrap(model: nn.Module) -> nn.Module:
    """The model inside torch.compile or a data-parallel wrapper."""
    while True:
        if "_orig_mod" in model._modules:
            model = model.get_submodule("_orig_mod")
        elif isinstance(model, nn.DataParallel | nn.parallel.DistributedDataParallel):
            model = model.module
        else:
            return model


def take_inventory(
    model: nn.Module, stored: Mapping[str, TableInfo], names: Mapping[str, str]
) -> Inventory:
    """Changes nothing. `stored` are the tables that exist, and `names` the user's own matches."""
    found = _walk(unwrap(model))
    own_names = [table for weight in found.collections for table in weight.tables.dims]
    sizes = {name: -it.dim or it.size for name, it in stored.items() if name not in own_names}
    weights = found.parameters | {name: each.weight for name, each in found.converted.items()}
    wanted = {name: {slot.get().numel()} for name, slot in found.buffers.items()}
    for name, weight in weights.items():
        wanted[name] = {weight.numel(), -weight.shape[1]} if weight.dim() == 2 else {weight.numel()}
    tables = match_names(wanted, sizes, names)
    _refuse_repeats([*tables.values(), *own_names])

    for name, table in tables.items():
        if table not in sizes:
            continue
        kept = stored[table].shape  # Release 0.1.0 kept none.
        is_reshaped = name in weights and len(kept) > 1 and kept != weights[name].shape
        if is_reshaped or sizes[table] not in wanted[name]:
            raise InvalidArgument(f"{name} does not fit table '{table}', of {_form(stored[table])}")

    named = Inventory(unstorable=found.unstorable, collections=found.collections)
    named.buffers = {tables[name]: slot for name, slot in found.buffers.items()}
    for name, weight in weights.items():
        # An embedding stays the kind of table that it is stored as, converted or not.
        table = tables[name]
        sparse = sizes[table] < 0 if table in sizes else name in found.converted
        if sparse or isinstance(weight, StandIn):
            named.converted[table] = found.converted.get(name, Converted(weight, Conversion()))
        else:
            named.parameters[table] = weight
    return named


def _form(table: TableInfo) -> str:
    return f"rows of {table.dim}" if table.dim else f"shape {table.shape or (table.size,)}"


def _walk(model: nn.Module) -> Inventory:
    found = Inventory()
    places: dict[int, str] = {}
    conversions: dict[int, Conversion] = {}
    for module in model.modules():
        if conversion := conversion_of(module):
            first = conversions.setdefault(id(module._parameters.get("weight")), conversion)
            first.sparse_updates |= conversion.sparse_updates
    for name, parameter in model.named_parameters():
        name = plain_name(name)
        if not isinstance(parameter, StandIn):
            _check_storable(name, parameter)
            if not parameter.numel():
                continue
            other = places.setdefault(parameter.data_ptr(), name)
            if other != name and parameter.requires_grad and parameter.data_ptr():
                raise InvalidArgument(
                    f"{name} and {other} are two parameters over one memory. Tie them as in "
                    "`a.weight = b.weight`, or give one a clone"
                )
        if id(parameter) in conversions:
            found.converted[name] = Converted(parameter, conversions[id(parameter)])
        elif isinstance(parameter, StandIn):
            found.collections.append(parameter)
        else:
            found.parameters[name] = parameter
    for name, buffer in model.named_buffers():
        owner, _, key = name.rpartition(".")
        slot = Slot(model.get_submodule(owner), key)
        if buffer.is_meta:
            _check_storable(name, buffer)
        if key not in slot.module._non_persistent_buffers_set:
            (found.buffers if fits_float32(buffer) else found.unstorable)[plain_name(name)] = slot
    return found


def fits_float32(buffer: Tensor) -> bool:
    if buffer.is_complex() or buffer.layout != torch.strided or not buffer.numel():
        return False
    limit = torch.finfo(torch.float32).max if buffer.is_floating_point() else _EXACT_INTEGERS
    return bool(buffer.float().abs().max() <= limit)


def _check_storable(name: str, tensor: Tensor) -> None:
    if nn.parameter.is_lazy(tensor):
        raise InvalidArgument(f"{name} has no shape yet: run the model on one batch first")
    if tensor.is_meta:
        raise InvalidArgument(
            f"{name} is on the meta device, where only embeddings can stay: call convert, then "
            "model.to_empty(device=...), and initialise the rest"
        )
    if tensor.is_complex():
        raise InvalidArgument(f"{name} is complex, but tables hold real numbers")


def _refuse_repeats(tables: list[str]) -> None:
    seen = set()
    for table in tables:
        if table in seen:
            raise InvalidArgument(
                f"the model has two tables named '{table}', which would share rows. Rename one, "
                "or to share them, use one collection in both places"
            )
        seen.add(table)
