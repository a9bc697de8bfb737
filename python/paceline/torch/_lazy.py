"""Parameters that are brought up to date when they are next used.

In PyTorch, step() changes the parameters at once. Waiting for that here would keep a worker from
loading its next batch meanwhile, and most loops do not look at them before the next step.
"""

import weakref
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from torch import Tensor, nn

from paceline.torch._intercept import (
    SHAPE_QUERIES,
    call_of,
    is_being_wrapped,
    is_metadata,
    name_of,
    uncompiled,
    unintercepted,
)
from paceline.torch._interrupts import to_the_end
from paceline.torch._tripwire import arm, disarm, is_conj

_MOVES = frozenset({"cpu", "cuda", "data", "float", "to", "type"})


class Outdated:
    """While it is set, any use of the parameters' values first calls `update`, which clears it."""

    def __init__(
        self,
        parameters: Sequence[Tensor],
        update: Callable[[], None],
        before_move: Callable[[], None],
    ) -> None:
        traps = {kind: _trap(kind, update, before_move) for kind in set(map(type, parameters))}
        self._classes = [(each, type(each), traps[type(each)]) for each in parameters]
        self._armed: Sequence[Tensor] = ()
        self._is_set = self._has_traps = False

    def __bool__(self) -> bool:
        return self._is_set

    def set(self, moving: Sequence[Tensor]) -> None:
        """Only those will have other values."""
        to_the_end(partial(self._set, moving))

    def watch(self) -> None:
        """The next use calls `update`, though the values are up to date."""
        self._has_traps = True
        for parameter, _, trap in self._classes:
            parameter.__class__ = trap

    def _set(self, moving: Sequence[Tensor]) -> None:
        self._armed = list({id(it): it for it in (*self._armed, *moving)}.values())
        self.watch()
        self._is_set = True
        for parameter in self._armed:
            arm(parameter)

    def clear(self) -> None:
        for parameter in self._armed:
            disarm(parameter)
        self._armed = ()
        for parameter, own, _ in self._classes if self._has_traps else ():
            parameter.__class__ = own
        self._is_set = self._has_traps = False


def at_first_use(tensors: Sequence[Tensor], action: Callable[[], None]) -> None:
    """Of the values of any of those plain tensors."""
    references = list(map(weakref.ref, tensors))

    def spring() -> None:
        for reference in references:
            if type(tensor := reference()) is trap:
                tensor.__class__ = Tensor
        action()

    trap = _trap(Tensor, spring, spring)
    for each in tensors:
        each.__class__ = trap


def _trap(
    kind: type[Tensor], update: Callable[[], None], before_move: Callable[[], None]
) -> type[Tensor]:
    @uncompiled
    def intercept(_: type, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = name_of(function)
        # model.to() shows the script no value.
        if is_move := name in _MOVES and call_of(nn.Module._apply) is not None:
            before_move()
        if is_metadata(name) or name in SHAPE_QUERIES or is_move:
            with unintercepted():
                return function(*args, **kwargs or {})
        update()
        result = function(*args, **kwargs or {})
        return kind(result) if name == "detach" and is_being_wrapped(args[0]) else result

    def after_update(method: str) -> Callable[..., Any]:
        def call(parameter: Tensor, *arguments: Any) -> Any:
            update()
            return getattr(parameter, method)(*arguments)

        return call

    def when_tripped(parameter: Tensor, _: str) -> Tensor:
        update()
        return parameter

    # These two would make a parameter of the trap's class.
    copying = {method: after_update(method) for method in ("__deepcopy__", "__reduce_ex__")}
    uses = {"__torch_function__": classmethod(intercept), "_values_when_tripped": when_tripped}
    return type(kind.__name__, (kind,), {**uses, **copying, "is_conj": is_conj})
