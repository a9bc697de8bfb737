"""Refuses a step that lacks a gradient which PyTorch may have kept at zero.

Momentum or decay would move such a parameter there, and the servers pass over it. step() sets every
gradient to None, so zeroing by hand leaves no trace. Only zero_grad() tells that it is gone.
"""

import weakref
from collections.abc import Callable, Iterable, Mapping
from functools import wraps

import torch
from torch import Tensor, nn

from paceline._errors import InvalidArgument


class Zeros:
    def __init__(
        self, parameters: Mapping[str, Tensor], what_moves: Callable[[str], str | None]
    ) -> None:
        self._names = {id(it): name for name, it in parameters.items()}
        self._what_moves = what_moves
        self._kept: set[str] = set()  # Those that may have a .grad in PyTorch.
        self.clearings = 0
        _listening[id(self)] = self

    def note_zero_grad(self, parameters: Iterable[Tensor], set_to_none: bool) -> None:
        names = {self._names[id(it)] for it in parameters if id(it) in self._names}
        self.clearings += bool(names)
        if set_to_none:
            self._kept -= names

    def require_none_beside(self, tables: set[str]) -> None:
        """For a step with gradients of these tables."""
        for name in sorted(self._kept - tables):
            if cause := self._what_moves(name):
                raise InvalidArgument(
                    f"this step has no gradient for {name}. If that was zeroed by hand or with "
                    f"set_to_none=False, {cause} would move it in PyTorch, and does not here. To "
                    "leave it alone, call the optimizer's or the model's zero_grad() in each "
                    "batch, and not that of the optimizer that you have wrapped. To move it, add "
                    "0 * parameter.sum() to the loss"
                )
        self._kept |= tables.intersection(self._names.values())


_listening: "weakref.WeakValueDictionary[int, Zeros]" = weakref.WeakValueDictionary()
_zero_grad = nn.Module.zero_grad


@wraps(_zero_grad)
def _watched_zero_grad(self: nn.Module, set_to_none: bool = True) -> None:
    if not torch.compiler.is_compiling():
        for each in _listening.valuerefs():  # A copy, since other threads may add to them.
            if (zeros := each()) is not None:
                zeros.note_zero_grad(self.parameters(), set_to_none)
    _zero_grad(self, set_to_none)


nn.Module.zero_grad = _watched_zero_grad  # type: ignore[method-assign]
