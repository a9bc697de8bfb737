"""Lists what a model has to keep in a job, by table name."""

import inspect
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor, nn

from paceline._errors import InvalidArgument
from paceline._options import Constant
from paceline.torch._convert import Conversion, conversion_of
from paceline.torch._handed_out import views_of
from paceline.torch._names import match_names, plain_name
from paceline.torch._slots import Entry, ExtraState, Slot
from paceline.torch._stand_in import StandIn
from paceline.torch._stored import Description, Shape, Stored, size_of
from paceline.torch._tables import Tables, WithoutRows

_EXTRA_STATE = "_extra_state"
_STATISTICS = frozenset({"running_mean", "running_var", "num_batches_tracked"})


@dataclass
class Converted:
    weight: Tensor
    conversion: Conversion

    @property
    def is_uploaded(self) -> bool:
        """Whether it brings a row for every id, or brought one."""
        return not isinstance(self.weight, StandIn) or self.weight.shared.was_whole

    def own_rows(self, table: str, ids: Tensor) -> Tensor:
        """Those that it would start a job with."""
        weight = self.weight
        if not isinstance(weight, StandIn):
            return weight.detach()[ids.to(weight.device)].to("cpu", torch.float32)
        return torch.from_numpy(self.stand_in(table).tables.local(table, ids.numpy()))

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
    buffers: dict[str, Slot] = field(default_factory=dict)  # Those in tables, which hold means.
    entries: dict[str, Entry] = field(default_factory=dict)  # What is kept exactly.
    converted: dict[str, Converted] = field(default_factory=dict)
    collections: list[StandIn] = field(default_factory=list)
    unkept: list[str] = field(default_factory=list)  # Only a module's own code saves these.

    def stand_ins(self) -> list[StandIn]:
        return [*self.collections, *(each.stand_in(name) for name, each in self.converted.items())]

    def views(self) -> dict[str, list[tuple[Tensor, int]]]:
        """Of the embeddings that are trained, and whose values are still in this process."""
        weights = {name: it.weight for name, it in self.converted.items()}
        own = {name: it for name, it in weights.items() if not isinstance(it, StandIn)}
        return {name: views_of(it) for name, it in own.items() if it.requires_grad}

    def tables(self) -> list[str]:
        return [*self.parameters, *self.buffers, *self.converted, *self._dims()]

    def without_rows(self) -> list[str]:
        """The tables of which the model has no values of its own."""
        meta = [name for name, it in self.converted.items() if isinstance(it.weight, StandIn)]
        return [*meta, *self._dims()]

    def describe(self) -> Description:
        weights = self.parameters | {name: each.weight for name, each in self.converted.items()}
        tables: dict[str, Shape] = {name: tuple(each.shape) for name, each in weights.items()}
        tables |= {name: slot.shape() for name, slot in self.buffers.items()}
        tables |= {name: (None, dim) for name, dim in self._dims().items()}
        return Description(tables, {name: each.shape() for name, each in self.entries.items()})

    def _dims(self) -> dict[str, int]:
        return {name: dim for each in self.collections for name, dim in each.tables.dims.items()}


def unwrap(model: nn.Module) -> nn.Module:
    """The model inside torch.compile or a data-parallel wrapper."""
    while True:
        if "_orig_mod" in model._modules:
            model = model.get_submodule("_orig_mod")
        elif isinstance(model, nn.DataParallel | nn.parallel.DistributedDataParallel):
            model = model.module
        else:
            return model


def take_inventory(model: nn.Module, stored: Stored, names: Mapping[str, str]) -> Inventory:
    """Changes nothing. `names` are the user's own matches of the model's names to stored ones."""
    found = _walk(unwrap(model))
    own_names = [table for weight in found.collections for table in weight.tables.dims]
    sizes = {name: size for name, size in stored.sizes().items() if name not in own_names}
    weights = found.parameters | {name: each.weight for name, each in found.converted.items()}
    wanted = {name: {size_of(it.shape())} for name, it in (found.buffers | found.entries).items()}
    for name, weight in weights.items():
        wanted[name] = {weight.numel(), -weight.shape[1]} if weight.dim() == 2 else {weight.numel()}
    tables = match_names(wanted, sizes, names)
    _refuse_repeats([*tables.values(), *own_names])

    named = Inventory(collections=found.collections, unkept=found.unkept)
    named.buffers = {tables[name]: slot for name, slot in found.buffers.items()}
    named.entries = {tables[name]: entry for name, entry in found.entries.items()}
    for name, weight in weights.items():
        # An embedding stays the kind of table that it is stored as, converted or not.
        table = tables[name]
        sparse = sizes[table] < 0 if table in sizes else name in found.converted
        if (sparse and weight.dim() == 2) or isinstance(weight, StandIn):
            named.converted[table] = found.converted.get(name, Converted(weight, Conversion()))
        else:
            named.parameters[table] = weight
    return named


def outline(model: nn.Module) -> dict[str, int | None]:
    """It changes if the model gains or loses state, or a parameter is replaced."""
    parameters = {name: id(each) for name, each in model.named_parameters()}
    return {
        plain_name(name): it for name, it in (dict.fromkeys(_saved(model)) | parameters).items()
    }


def tensors_of(model: nn.Module) -> dict[str, int | None]:
    """The same for parameters and saved buffers alone, which takes no hook of state_dict()."""
    found: dict[str, int | None] = {name: id(it) for name, it in model.named_parameters()}
    for prefix, module in model.named_modules():
        for key in module._buffers.keys() - module._non_persistent_buffers_set:
            found[f"{prefix}.{key}".removeprefix(".")] = None
    return {plain_name(name): it for name, it in found.items()}


def _saved(model: nn.Module) -> Mapping[str, Any]:
    options: Any = {"destination": WithoutRows(), "keep_vars": True}
    try:
        inspect.signature(model.state_dict).bind(**options)
    except TypeError:  # The model's own state_dict() takes no arguments.
        return dict(nn.Module.state_dict(model, **options))
    return dict(model.state_dict(**options))


def _walk(model: nn.Module) -> Inventory:
    found = Inventory()
    places: dict[int, str] = {}
    conversions: dict[int, Conversion] = {}
    for module in model.modules():
        if conversion := conversion_of(module):
            first = conversions.setdefault(id(module._parameters.get("weight")), conversion)
            first.add(conversion)
    for name, parameter in model.named_parameters():
        name = plain_name(name)
        if not isinstance(parameter, StandIn):
            _check_storable(name, parameter)
            if not parameter.numel() or not parameter.is_floating_point():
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
    _add_other_state(model, found)
    return found


def _add_other_state(model: nn.Module, found: Inventory) -> None:
    """Goes by state_dict() itself, so that nothing in it is overlooked."""
    modules = {plain_name(name): it for name, it in model.named_modules(remove_duplicate=False)}
    tensors: dict[str, Tensor] = dict(model.named_parameters(remove_duplicate=False))
    tensors |= model.named_buffers(remove_duplicate=False)
    own = {plain_name(name): tensor for name, tensor in tensors.items()}
    weights = {id(each) for each in model.parameters() if each.is_floating_point()}
    places = set()
    for name, value in _saved(model).items():
        name = plain_name(name)
        owner, _, key = name.rpartition(".")
        if id(own.get(name, value)) in weights:
            continue
        if owner not in modules or (name not in own and key != _EXTRA_STATE):
            found.unkept.append(name)
            continue
        module = modules[owner]
        if (id(module), key) in places:  # A module that is used twice.
            continue
        places.add((id(module), key))
        if key == _EXTRA_STATE:
            found.entries[name] = ExtraState(module)
            continue
        _check_present(name, own[name])
        is_statistic = key in _STATISTICS and hasattr(module, "track_running_stats")
        (found.buffers if is_statistic else found.entries)[name] = Slot(module, key)


def _check_present(name: str, tensor: Tensor) -> None:
    if nn.parameter.is_lazy(tensor):
        raise InvalidArgument(f"{name} has no shape yet: run the model on one batch first")
    if tensor.is_meta:
        raise InvalidArgument(
            f"{name} is on the meta device, where only embeddings can stay: call convert, then "
            "model.to_empty(device=...), and initialise the rest"
        )


def _check_storable(name: str, tensor: Tensor) -> None:
    _check_present(name, tensor)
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
