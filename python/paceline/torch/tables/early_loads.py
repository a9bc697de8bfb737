"""Hears load_state_dict() on a module that convert() has not seen. It leaves no other trace."""

from collections.abc import Mapping
from functools import wraps
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from paceline.torch.tables.warm_start import checksum_of_tensors

# On a module. They hold only plain types, so its pickle needs no Paceline.
_LOADS = "_paceline_early_loads"
_IS_LATE = "_paceline_is_late"
_START = "_paceline_start"  # Also in the metadata of its state_dict().


class EarlyLoad(NamedTuple):
    """Of a parameter."""

    before: int  # Its checksum before the first load,
    after: int  # and after the latest.
    is_from_outside: bool  # PyTorch has not allocated the memory, as for a file's values.
    start: int  # Of the job whose trainer has saved the values, or 0.


def early_loads_of(module: nn.Module) -> dict[str, EarlyLoad]:
    return {key: EarlyLoad(*it) for key, it in vars(module).get(_LOADS, {}).items()}


def stop_hearing(module: nn.Module, forget: bool = False) -> None:
    vars(module)[_IS_LATE] = True
    if forget:
        vars(module).pop(_LOADS, None)


def note_start(model: nn.Module, start: int) -> None:
    for module in model.modules():
        vars(module)[_START] = start


def sign(state: Any, module: nn.Module, prefix: str) -> None:
    """So that a resume from a script's own checkpoint is not taken for a warm start."""
    for name, metadata in getattr(state, "_metadata", {}).items():
        if _START in vars(module) and f"{name}.".startswith(prefix):
            metadata[_START] = vars(module)[_START]


def plain_parameters(module: nn.Module) -> dict[str, Tensor]:
    own = module._parameters.items()
    return {key: it for key, it in own if type(it) is nn.Parameter and not it.is_meta}


def _checksums(module: nn.Module, given: Mapping[str, Tensor]) -> dict[str, int]:
    """Of copies, since memory that NumPy has seen can no longer be resized."""
    own = plain_parameters(module).items()
    return {
        key: checksum_of_tensors(it.detach().clone(memory_format=torch.contiguous_format))
        for key, it in own
        if key in given and _is_ordinary(it)
    }


def _is_ordinary(value: Any) -> bool:
    if type(value) not in (Tensor, nn.Parameter) or value.is_quantized or value.is_nested:
        return False
    return bool(value.layout == torch.strided and (value.is_cpu or value.is_cuda) and value.numel())


_load = nn.Module._load_from_state_dict


@wraps(_load)
def _heard_load(
    self: nn.Module, state_dict: Any, prefix: str, local_metadata: Any, *args: Any, **kwargs: Any
) -> None:
    keys = () if _IS_LATE in vars(self) else dict(self._parameters.items())
    given = {key: it for key in keys if _is_ordinary(it := state_dict.get(prefix + key))}
    before, earlier = _checksums(self, given), early_loads_of(self)
    _load(self, state_dict, prefix, local_metadata, *args, **kwargs)  # type: ignore[no-untyped-call]
    for key, after in _checksums(self, given).items() - before.items():
        first = earlier[key].before if key in earlier else before.get(key, 0)
        is_from_outside = not given[key].untyped_storage().resizable()
        load = EarlyLoad(first, after, is_from_outside, (local_metadata or {}).get(_START, 0))
        vars(self).setdefault(_LOADS, {})[key] = tuple(load)


nn.Module._load_from_state_dict = _heard_load  # type: ignore[method-assign]
