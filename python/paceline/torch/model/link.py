"""What ties a model to the one thing that keeps it up to date. A copy of the model is not tied."""

from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from torch import nn

from paceline.torch.model.inventory import unwrap
from paceline.torch.tables import jagged
from paceline.torch.tables.intercept import uncompiled
from paceline.torch.tables.table import table_of
from paceline.torch.tables.written import end_watch

_ATTRIBUTE = "_paceline_link"
_OF_A_FUNCTION = {
    "__name__",
    "__qualname__",
    "__code__",
    "__annotations__",
    "__defaults__",
    "__kwdefaults__",
    "__globals__",
    "__closure__",
    "__func__",
    "__self__",
}

Wrapper = Callable[..., Any]  # It takes the module, its method and that one's arguments.


class Hook:
    """A module's hook that does nothing in a copy of the module."""

    def __init__(self, action: Callable[..., object] | None = None) -> None:
        self._action = action

    @uncompiled
    def __call__(self, *arguments: object) -> None:
        if self._action is not None:
            self._action(*arguments)

    def __reduce__(self) -> tuple[Any, ...]:
        return Hook, ()


class _Around:
    """Stands in for a module's method. Unlike a pair of hooks, it sees a call end on any error."""

    def __init__(
        self, module: nn.Module, method: str, wrapper: Wrapper | None = None, own: Any = None
    ) -> None:
        """`own` is what the module had in the place of its class's method."""
        self._module, self._method, self._wrapper, self._own = module, method, wrapper, own

    @property
    def __wrapped__(self) -> Any:
        module = self._module
        return self._own or getattr(type(module), self._method).__get__(module)

    def __getattr__(self, name: str) -> Any:
        """torch.export and web frameworks inspect a module's methods."""
        if name not in _OF_A_FUNCTION:
            raise AttributeError(name)
        return getattr(self.__wrapped__, name)

    def remove(self) -> None:
        self._wrapper = None  # module.compile() may have kept this.
        outer = vars(self._module).get(self._method)
        if outer is self:
            self.take_from(vars(self._module))
        # Another link may have wrapped it, or the script may have assigned a method of its own.
        while isinstance(outer, _Around):
            if outer._own is self:
                outer._own = self._own
            outer = outer._own

    def take_from(self, attributes: dict[str, Any]) -> None:
        attributes.pop(self._method, None)
        if self._own is not None:
            attributes[self._method] = self._own

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        module = self._module
        # torch.compile would look a bound method up again by its name, and come back here.
        method = self._own or partial(getattr(type(module), self._method), module)
        if self._wrapper is None:
            return method(*args, **kwargs)
        return self._wrapper(module, method, *args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Around, (self._module, self._method)


class Link:
    """A model has one. A newer one ends it, and calls its `on_end`."""

    def __init__(self, model: nn.Module | None = None, on_end: Any = None) -> None:
        self._on_end, self.is_ended = on_end, False
        self._undo: list[Callable[[], object]] = []
        if model is not None:
            attributes = vars(unwrap(model))
            attributes.get(_ATTRIBUTE, Link()).end()
            attributes[_ATTRIBUTE] = self
            end_watch(model)

    def keep(self, *handles: Any) -> None:
        """Of hooks, which are removed when it ends."""
        self._undo += (each.remove for each in handles)

    def wrap(self, module: nn.Module, method: str, wrapper: Wrapper) -> None:
        around = vars(module)[method] = _Around(module, method, wrapper, vars(module).get(method))
        self._undo.append(around.remove)

    def take_jagged_ids(self, model: nn.Module) -> None:
        """Once its tables are taken over."""
        for module in model.modules():
            is_plain = jagged.has_plain_forward(module) and "forward" not in vars(module)
            if is_plain and table_of(module) is not None:
                self.wrap(module, "forward", jagged.forward)

    def end(self) -> None:
        if self._on_end is not None and not self.is_ended:
            self._on_end()
        self.is_ended = True
        while self._undo:
            self._undo.pop()()

    def __reduce__(self) -> tuple[Any, ...]:
        return Link, ()


def unwrapped(attributes: dict[str, Any]) -> dict[str, Any]:
    """A module's, as they were before Link.wrap."""
    before = dict(attributes)
    for name in attributes:
        # Under another name, it is a method that the script has kept.
        while isinstance(around := before.get(name), _Around) and around._method == name:
            around.take_from(before)
    return before


def parts_of(model: nn.Module) -> list[nn.Module]:
    """The modules within it that have weights or buffers, and that take hooks."""
    parts = [it for it in model.modules() if not isinstance(it, torch.jit.ScriptModule)]
    return [it for it in parts if it is not model and [*it.parameters(), *it.buffers()]]
