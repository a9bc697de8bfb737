"""A dense gradient that tells when the script clears it, which its values cannot show."""

from dataclasses import dataclass
from typing import Any

from torch import Tensor

from paceline.torch.tables.intercept import name_of, plain, uncompiled

_ADDING = frozenset({"add_", "addcdiv_", "addcmul_", "index_add_", "sub_", "__iadd__", "__isub__"})
_WHOLE_VIEWS = frozenset({"data", "detach", "flatten", "ravel", "reshape", "view", "view_as"})
_SHOWING_TYPE = frozenset({"__deepcopy__", "__format__", "__reduce_ex__", "__repr__"})


@dataclass
class Calls:
    has_cleared: bool = False
    has_added: bool = False  # Since any clearing.


class Heard(Tensor):
    """It acts as a plain tensor, and what is computed from it is one."""

    _calls: Calls

    @staticmethod
    def listen(gradient: Tensor, calls: Calls) -> None:
        gradient.__class__ = Heard
        vars(gradient)["_calls"] = calls

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs, name = kwargs or {}, name_of(function).removeprefix("_foreach_")
        first, *rest = list(args) + list(kwargs.values())
        with plain():
            if name in _SHOWING_TYPE:
                return function(first.detach(), *args[1:], **kwargs)
            result = function(*args, **kwargs)
        for each in first if isinstance(first, list | tuple) else [first]:
            if not isinstance(each, Heard):
                continue
            if name in _WHOLE_VIEWS and result is not None and _is_alias(result, each):
                Heard.listen(result, each._calls)
            elif name in _ADDING:
                each._calls.has_added = True
            elif _clears(name, rest):
                each._calls.has_cleared, each._calls.has_added = True, False
        return result


def _is_alias(view: Tensor, gradient: Tensor) -> bool:
    """reshape() may give a copy."""
    return gradient.is_sparse or view.data_ptr() == gradient.data_ptr()


def _clears(operation: str, arguments: list[Any]) -> bool:
    """Whatever the gradient holds. A tensor among the arguments may have been computed from it."""
    if operation == "__setitem__":
        index, value = arguments
        places = index if isinstance(index, tuple) else (index,)
        return all(map(_is_whole, places)) and _is_zero(value)
    if operation in ("constant_", "fill_", "mul_", "__imul__"):
        return _is_zero(arguments[0])
    return operation == "zero_"


def _is_whole(index: object) -> bool:
    return index is ... or (isinstance(index, slice) and index == slice(None))


def _is_zero(value: object) -> bool:
    return isinstance(value, int | float) and value == 0
