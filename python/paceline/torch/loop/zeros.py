"""Knows which gradients PyTorch would keep at zero, after zero_grad(set_to_none=False).

step() has set them to None, so a module's zero_grad() leaves no trace, and must be listened to.
"""

import weakref
from collections.abc import Iterable, Mapping
from functools import wraps

import torch
from torch import Tensor, nn


class Zeros:
    def __init__(self, parameters: Mapping[str, Tensor]) -> None:
        self._parameters = parameters
        self._zeroed: set[str] = set()  # By their latest zero_grad().
        self._present: set[str] = set()  # Those that would have a .grad.
        _listening[id(self)] = self

    def note(self, names: Iterable[str], set_to_none: bool) -> None:
        if not set_to_none:
            self._zeroed.update(names)
        else:
            gone = set(names)
            self._zeroed, self._present = self._zeroed - gone, self._present - gone

    def beside(self, tables: set[str]) -> set[str]:
        """In a step that has gradients of these."""
        self._present = self._present & self._zeroed | tables
        return self._present - tables

    def names_in(self, module: nn.Module) -> Iterable[str]:
        own = set(map(id, module.parameters()))
        yield from (name for name, it in self._parameters.items() if id(it) in own)


_listening: "weakref.WeakValueDictionary[int, Zeros]" = weakref.WeakValueDictionary()
_zero_grad = nn.Module.zero_grad


@wraps(_zero_grad)
def _heard_zero_grad(self: nn.Module, set_to_none: bool = True) -> None:
    if not torch.compiler.is_compiling():
        for each in _listening.valuerefs():
            if (zeros := each()) is not None:
                zeros.note(zeros.names_in(self), set_to_none)
    _zero_grad(self, set_to_none)


nn.Module.zero_grad = _heard_zero_grad  # type: ignore[method-assign]
