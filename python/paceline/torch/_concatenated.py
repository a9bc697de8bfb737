"""Gradients that a script has joined in one vector, which lacks its tables' absent rows."""

from collections.abc import Sequence
from typing import Any

from torch import Tensor

from paceline.torch._absent_rows import (
    STATISTICS,
    SUMS,
    AbsentRows,
    sum_with_absent,
    with_absent_values,
)
from paceline.torch._clipping import is_in_place, verb_of
from paceline.torch._intercept import name_of, substitute, uncompiled, unintercepted

JOINING = frozenset({"cat", "concat", "concatenate", "hstack"})
_BY_ELEMENT = frozenset(
    {"abs", "add", "div", "exp", "log", "log10", "mul", "neg", "pow", "sqrt", "square", "sub"}
    | {"eq", "ge", "gt", "le", "lt", "ne", "sign"}
    | {"clone", "contiguous", "cpu", "data", "detach", "double", "flatten", "float", "to"}
)


class Concatenated(Tensor):
    """A statistic of it counts them. In all else it is the plain tensor that it is made of."""

    absent: Sequence[AbsentRows] = ()

    @staticmethod
    def mark(vector: Any, absent: Sequence[AbsentRows]) -> None:
        if absent and type(vector) is Tensor and vector.dim() == 1 and not vector.requires_grad:
            vector.__class__ = Concatenated
            vars(vector)["absent"] = absent

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        options, verb = kwargs or {}, verb_of(name_of(function))
        if not all(each in (Concatenated, Tensor) for each in types):
            return function(*substitute(args, _plain), **substitute(options, _plain))
        with unintercepted():
            result = function(*args, **options)
            if not (args and isinstance(vector := args[0], Concatenated) and vector.absent):
                return result
            operands = [it for it in (*args[1:], *options.values()) if isinstance(it, Tensor)]
            if verb in _BY_ELEMENT and all(it.dim() == 0 for it in operands):
                absent = [it.after(function, (it, *args[1:]), options) for it in vector.absent]
                if result is vector:
                    vector.absent = absent
                elif isinstance(result, Tensor):
                    Concatenated.mark(result, absent)
            elif is_in_place(function):
                vector.absent = ()
            elif verb in SUMS:
                return sum_with_absent(function, verb, args, options, result)
            elif verb in STATISTICS and (not operands or "quantile" in verb):
                return with_absent_values(function, verb, args, options, result)
        return result

    def __deepcopy__(self, memo: dict[int, Any]) -> Tensor:
        return _plain(self).clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return _plain(self).__reduce_ex__(protocol)  # type: ignore[no-untyped-call]

    def __repr__(self) -> str:  # type: ignore[override]
        return repr(_plain(self))


def _plain(tensor: Tensor) -> Tensor:
    with unintercepted():
        return tensor.as_subclass(Tensor) if isinstance(tensor, Concatenated) else tensor
