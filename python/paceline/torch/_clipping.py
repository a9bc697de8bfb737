"""Stops a loop that clips one worker's gradient, where DDP would clip the mean of all.

To scale, mask or shift each worker's gradient is to do so to their mean. That fails for a change
that depends on the gradient's values, so a gradient must not change once it has been measured.
"""

import weakref
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch._intercept import (
    SHAPE_QUERIES,
    is_metadata,
    name_of,
    own_hook,
    substitute,
    uncompiled,
    unintercepted,
)

_LINEAR = frozenset(
    {"add", "div", "fill", "index_fill", "masked_fill", "mul", "neg", "sub", "zero"}
    | {"clone", "contiguous", "copy", "data", "detach", "getitem", "setitem", "to", "view"}
)
# They hand out the memory, and PyTorch does not see what is then written to it.
_LENDING = frozenset(
    {"array", "cuda_array_interface", "data_ptr", "dlpack", "numpy", "storage", "untyped_storage"}
)
UNSCALING = "amp_foreach_non_finite_check_and_unscale"  # By a factor that no gradient decides.


@dataclass
class Uses:
    """What the script has done with one gradient, or with tensors made from it."""

    measured: bool = False
    clipped: bool = False
    gradient: Callable[[], Tensor | None] = lambda: None  # A weak reference.
    as_lent: Tensor | None = None
    on_first_loan: Callable[[], object] | None = None

    def clear(self) -> None:
        self.measured = self.clipped = False
        self.as_lent = None

    def lend(self) -> None:
        if self.as_lent is None and (gradient := self.gradient()) is not None:
            self.as_lent = unwatched(gradient).clone()
        if (notify := self.on_first_loan) is not None:
            self.on_first_loan = None
            with unintercepted():
                notify()

    def end_loan(self, *_: object) -> None:
        """Call it before the gradient is changed in a way that PyTorch sees, or is pushed."""
        before, self.as_lent = self.as_lent, None
        if before is not None and (gradient := self.gradient()) is not None:
            now = unwatched(gradient)
            self.clipped |= not torch.allclose(now, before, rtol=0, atol=0, equal_nan=True)


class Watched(Tensor):
    """A gradient that notes its uses."""

    uses: Uses
    is_derived = False

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if not all(issubclass(each, Watched) or each is Tensor for each in types):
            return NotImplemented  # A parameter gets its values first.
        name = name_of(function)
        if is_metadata(name) or name in SHAPE_QUERIES or name.endswith("_like"):
            with unintercepted():
                return function(*args, **kwargs or {})
        verb, used = verb_of(name), _uses_in((args, kwargs))
        writes = is_in_place(function)
        written = _uses_in(args[:1] if writes else (kwargs or {}).get("out"))
        for uses in written:
            uses.end_loan()
        for uses in used if verb in _LENDING else ():
            uses.lend()
        with unintercepted():
            result = function(*args, **kwargs or {})
        if verb == UNSCALING:
            return result
        is_linear = verb in _LINEAR or (type(result) is Tensor and result._is_view())
        for uses in () if is_linear else used:
            uses.measured = True
        for uses in written:
            uses.clipped = uses.measured = (uses.measured or uses.clipped) and verb != "zero"
        if not writes and is_linear and used and type(result) is Tensor:
            _watch(result, used[0]).is_derived = True
        return result

    def __deepcopy__(self, memo: dict[int, Any]) -> Tensor:
        return unwatched(self).clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return unwatched(self).__reduce_ex__(protocol)  # type: ignore[no-untyped-call]

    def __repr__(self) -> str:  # type: ignore[override]
        return repr(unwatched(self))


def verb_of(name: str) -> str:
    return name.removeprefix("_foreach").strip("_")


def is_in_place(function: Any) -> bool:
    """Whether it writes to its first argument."""
    name = name_of(function)
    has_mark = name.endswith("_") and not name.endswith("__") and name != "detach_"
    return has_mark or function.__name__ in ("__set__", "__setitem__")


def unwatched(gradient: Tensor) -> Tensor:
    if not isinstance(gradient, Watched):
        return gradient
    with unintercepted():
        return gradient.detach()


class ClipWatch:
    """Watches the gradients of parameters, from the first step in which the worker is not alone."""

    def __init__(self) -> None:
        self._watched: dict[int, tuple[Tensor, Uses]] = {}

    def begin_step(self, parameters: Iterable[Tensor]) -> None:
        for _, uses in self._watched.values():
            uses.clear()
        with unintercepted():
            for parameter in parameters:
                if id(parameter) not in self._watched and parameter.requires_grad:
                    self._watched[id(parameter)] = parameter, (uses := Uses())
                    uses.on_first_loan = partial(parameter.register_hook, own_hook(uses.end_loan))
                    hook = own_hook(partial(_watch_gradient, uses))
                    parameter.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]

    def refuse_clipping(self, rows: Iterable[Uses]) -> None:
        rows = list(rows)
        for uses in (*rows, *(uses for _, uses in self._watched.values())):
            uses.end_loan()
        clipped = any(uses.clipped for uses in rows) or any(
            uses.clipped or (uses.measured and _is_replaced(parameter.grad))
            for parameter, uses in self._watched.values()
        )
        if clipped:
            raise InvalidArgument(
                "the loop has clipped this worker's gradient, or changed it by what it holds, and "
                "DDP would do that to the mean of all workers. In place of clip_grad_norm_(..., X) "
                "write Optimizer(..., clip_norm=X), and in place of clip_grad_value_(..., X) write "
                "Optimizer(..., clip_value=X). A change that is meant for each worker's own "
                "gradient belongs in a tensor's register_hook. To log the norm, use get_total_norm"
            )


def _watch_gradient(uses: Uses, parameter: Tensor) -> None:
    uses.measured = uses.clipped
    if parameter.grad is not None:
        _watch(parameter.grad, uses).is_derived = False
        uses.gradient = weakref.ref(parameter.grad)


def _watch(gradient: Any, uses: Uses) -> Watched:
    gradient.__class__, gradient.uses = Watched, uses
    assert isinstance(gradient, Watched)
    return gradient


def _is_replaced(gradient: Tensor | None) -> bool:
    return gradient is not None and (not isinstance(gradient, Watched) or gradient.is_derived)


def _uses_in(arguments: Any) -> list[Uses]:
    tensors: list[Tensor] = []
    substitute(arguments, tensors.append)
    return [each.uses for each in tensors if isinstance(each, Watched)]
