"""Copies a batch, in case its step is dropped after the loop's body has changed it in place."""

import copy
import dataclasses
import sys
from collections import UserDict, UserList
from types import SimpleNamespace
from typing import Any

import numpy as np

_ATOMS = frozenset({int, float, bool, str, bytes, type(None)})


def spare_of(batch: Any) -> Any:
    """Arrays, tensors and their containers are copied. Anything else, such as a file, is shared."""
    return _copied(batch, {})


def _copied(value: Any, copies: dict[int, Any]) -> Any:
    if type(value) in _ATOMS:
        return value
    if id(value) in copies:
        return copies[id(value)]
    torch = sys.modules.get("torch")
    spare: Any = value
    if isinstance(value, np.ndarray):
        spare = value.copy("K") if value.flags.writeable else value
    elif torch is not None and isinstance(value, torch.Tensor):
        spare = value.detach().clone().requires_grad_(value.requires_grad)
    elif isinstance(value, tuple):
        members = [_copied(each, copies) for each in value]
        if any(new is not old for new, old in zip(members, value, strict=True)):
            spare = getattr(value, "_make", type(value))(members)
    elif isinstance(value, list | dict):
        spare = copies[id(value)] = copy.copy(value)
        if isinstance(value, dict):
            for key, each in value.items():
                spare[key] = _copied(each, copies)
        elif not _ATOMS.issuperset(map(type, value)):
            spare[:] = [_copied(each, copies) for each in value]
    elif dataclasses.is_dataclass(value) and not isinstance(value, type):
        spare = copies[id(value)] = copy.copy(value)
        for name in (each.name for each in dataclasses.fields(value) if hasattr(value, each.name)):
            object.__setattr__(spare, name, _copied(getattr(value, name), copies))
    elif isinstance(value, UserDict | UserList | SimpleNamespace):
        spare = copies[id(value)] = copy.copy(value)
        vars(spare).update({name: _copied(each, copies) for name, each in vars(value).items()})
    elif isinstance(value, set | bytearray) or _is_batch_type(type(value)):
        spare = copy.deepcopy(value)
    copies[id(value)] = spare
    return spare


def _is_batch_type(kind: type) -> bool:
    """By PyTorch's mark of a custom batch, or a table of pandas."""
    return hasattr(kind, "pin_memory") or hasattr(kind, "iloc")
