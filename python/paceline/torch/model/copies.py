"""Makes state_dict() a read-only copy of one version, for a model and for each of its parts."""

import copy
import threading
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from typing import Any

import torch
from torch import Tensor, nn

from paceline.torch.model.inventory import named_tensors
from paceline.torch.model.link import Link, parts_of, unwrapped
from paceline.torch.tables.convert import plain_name
from paceline.torch.tables.intercept import plain, read_only
from paceline.torch.tables.rows import WithoutRows
from paceline.torch.tables.table import Table

# It holds the model at one version. Where the model's own tensors have other values than that, as
# on a preview, it gives the right ones by the tensor's id. It gives None for live tensors.
Holding = Callable[[nn.Module], AbstractContextManager[Mapping[int, Tensor] | None]]


class Copies:
    def __init__(
        self, model: nn.Module, link: Link, holding: Holding, before_copy: Callable[[], None]
    ) -> None:
        """`before_copy` runs whenever copy.deepcopy or pickle comes to a module."""
        self._holding, self._before_copy = holding, before_copy
        self._thread = threading.local()
        for module in (model, *parts_of(model)):
            link.wrap(module, "state_dict", self._state_dict)
            link.wrap(module, "__reduce_ex__", self._reduce)

    @property
    def is_copying(self) -> bool:
        """Whether this thread is making a state_dict() whose tables will be copied."""
        return bool(getattr(self._thread, "is_copying", False))

    def _reduce(self, _: nn.Module, method: Any, protocol: int) -> Any:
        self._before_copy()
        # A shallow copy's wrappers would call this module's methods in place of the copy's.
        return tuple(unwrapped(it) if type(it) is dict else it for it in method(protocol))

    def _state_dict(self, module: nn.Module, method: Any, *args: Any, **kwargs: Any) -> Any:
        destination = kwargs.get("destination")
        if self.is_copying or isinstance(destination, WithoutRows):
            return method(*args, **kwargs)
        with self._holding(module) as saved:
            if saved is None:
                return method(*args, **kwargs)
            others = set(destination or ())
            try:
                self._thread.is_copying = True
                state = method(*args, **kwargs)
            finally:
                self._thread.is_copying = False
            if not kwargs.get("keep_vars"):
                own = [key for key in state if key not in others]
                state.update(_copies(module, state, own, kwargs.get("prefix", ""), saved))
        return state


def _copies(
    module: nn.Module, state: Any, keys: list[str], prefix: str, saved: Mapping[int, Tensor]
) -> dict[str, Any]:
    tensors = named_tensors(module)
    made: dict[int, Any] = {}  # So that tied weights stay one tensor.
    copies = {}
    for key in keys:
        value = state[key]
        live = tensors.get(plain_name(key.removeprefix(prefix)), value)
        if id(live) not in made:
            made[id(live)] = _copy_of(saved.get(id(live), value))
        copies[key] = made[id(live)]
    return copies


def _copy_of(value: Any) -> Any:
    if isinstance(value, Table):
        copied = value.copy()
        return copied if isinstance(copied, Table) else read_only(copied)
    if isinstance(value, Tensor):
        with plain(), torch.no_grad():
            return read_only(value)
    return copy.deepcopy(value)
