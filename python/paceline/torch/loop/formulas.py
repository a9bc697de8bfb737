"""Tells one function of a LambdaLR from another, since no state_dict() has it."""

import dis
import inspect
import math
import zlib
from collections.abc import Callable
from functools import partial
from types import CodeType, FunctionType
from typing import Any

from paceline.torch.loop.schedulers import family_of

_SAMPLES = sorted({int(2 ** (it / 4)) - 1 for it in range(81)})  # Positions, up to a million.
_PURE = [math, min, max, abs, float, int, round, pow, *filter(callable, vars(math).values())]


def formulas_of(scheduler: Any) -> str:
    """A checksum of what its functions give. One that may read or keep state is never called."""
    held = (it for each in family_of(scheduler) for it in getattr(each, "lr_lambdas", ()))
    values = [_value_of(it, at) for it in dict.fromkeys(filter(_is_pure, held)) for at in _SAMPLES]
    return f"{zlib.crc32(repr(values).encode()):08x}" if values else ""


def _is_pure(value: Any, depth: int = 4) -> bool:
    """Whether it is made of numbers, text and arithmetic alone."""
    if isinstance(value, int | float | str | None) or any(value is it for it in _PURE):
        return True
    if isinstance(value, partial):
        parts = [value.func, *value.args, *value.keywords.values()]
    elif isinstance(value, FunctionType) and not _may_store(value.__code__):
        try:
            used = inspect.getclosurevars(value)
        except ValueError:  # One has no value yet.
            return False
        named = used.nonlocals, used.globals, used.builtins, value.__kwdefaults__ or {}
        parts = [*(value.__defaults__ or ()), *(it for each in named for it in each.values())]
    else:
        return False
    return depth > 0 and all(_is_pure(it, depth - 1) for it in parts)


def _may_store(code: CodeType) -> bool:
    names = (it.opname for it in dis.get_instructions(code))
    is_nested = any(isinstance(it, CodeType) for it in code.co_consts)
    return is_nested or any(it.startswith(("STORE", "IMPORT")) and "FAST" not in it for it in names)


def _value_of(formula: Callable[[int], Any], position: int) -> str:
    try:
        return f"{float(formula(position)):.7g}"
    except Exception:  # It may be meant only for the positions that the run has.
        return ""
