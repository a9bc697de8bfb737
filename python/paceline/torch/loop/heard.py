"""A dense gradient that tells when the script clears it, which its values cannot show."""

from dataclasses import dataclass
from typing import Any

from torch import Tensor

from paceline.torch.tables.intercept import METADATA, name_of, plain, substitute, uncompiled

_ADDING = frozenset({"add_", "addcdiv_", "addcmul_", "index_add_", "sub_", "__iadd__", "__isub__"})
_WHOLE_VIEWS = frozenset({"data", "detach", "flatten", "ravel", "reshape", "view", "view_as"})
_SHOWING_TYPE = frozenset({"__deepcopy__", "__format__", "__reduce_ex__", "__repr__"})
_SHAPED_ALIKE = {"empty_like", "full_like", "new_empty", "new_full", "new_zeros", "zeros_like"}
_BLIND = METADATA | _SHAPED_ALIKE | {"isfinite", "isinf", "isnan"}


@dataclass
class Calls:
    has_cleared: bool = False
    has_added: bool = False  # Since any clearing.
    has_read: bool = False  # So another gradient may have been computed from this one.
    has_overwritten: bool = False  # Before any read, and not with zeros.


class Heard(Tensor):
    """It acts as a plain tensor, and what is computed from it is one."""

    _calls: Calls

    @staticmethod
    def listen(gradient: Tensor, calls: Calls) -> None:
        gradient.__class__ = Heard
        vars(gradient)["_calls"] = calls

    @staticmethod
    def calls_of(gradient: Tensor) -> Calls | None:
        return gradient._calls if isinstance(gradient, Heard) else None

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs, name = kwargs or {}, name_of(function).removeprefix("_foreach_")
        first, *rest = list(args) + list(kwargs.values())
        with plain():
            if name in _SHOWING_TYPE:
                first._calls.has_read |= name not in ("__format__", "__repr__")
                return function(first.detach(), *args[1:], **kwargs)
            result = function(*args, **kwargs)
            if name not in _BLIND:
                substitute(rest, _note_read)
                for each in first if isinstance(first, list | tuple) else [first]:
                    if isinstance(each, Heard):
                        each._hear(name, rest, result)
        return result

    def _hear(self, operation: str, arguments: list[Any], result: Any) -> None:
        calls = self._calls
        if operation in _WHOLE_VIEWS and result is not None and _is_alias(result, self):
            Heard.listen(result, calls)
        elif operation in _ADDING:
            calls.has_added = True
        elif _clears(operation, arguments):
            calls.has_cleared, calls.has_added = True, False
        elif not calls.has_read and _overwrites(operation, arguments):
            if self.any():
                calls.has_overwritten = True
            else:
                calls.has_cleared, calls.has_added = True, False
        elif result is not self and not _is_summary(result, self):
            calls.has_read = True


def _note_read(argument: Tensor) -> None:
    if calls := Heard.calls_of(argument):
        calls.has_read = True


def _is_summary(result: object, gradient: Tensor) -> bool:
    """Such as a norm, which does not carry the values."""
    if not isinstance(result, Tensor):
        return False
    return result.numel() == 1 < gradient.numel() and not result._is_view()


def _is_alias(view: Tensor, gradient: Tensor) -> bool:
    """reshape() may give a copy."""
    return gradient.is_sparse or view.data_ptr() == gradient.data_ptr()


def _clears(operation: str, arguments: list[Any]) -> bool:
    """Whatever the gradient holds. A tensor among the arguments may have been computed from it."""
    if operation == "__setitem__":
        return _is_whole(arguments[0]) and _is_zero(arguments[1])
    if operation in ("constant_", "fill_", "mul_", "__imul__"):
        return _is_zero(arguments[0])
    return operation == "zero_"


def _overwrites(operation: str, arguments: list[Any]) -> bool:
    if operation == "__setitem__":
        return _is_whole(arguments[0])
    return operation in ("copy_", "data") and bool(arguments)


def _is_whole(index: object) -> bool:
    if isinstance(index, tuple):
        return all(map(_is_whole, index))
    return index is ... or (isinstance(index, slice) and index == slice(None))


def _is_zero(value: object) -> bool:
    return isinstance(value, int | float) and value == 0
