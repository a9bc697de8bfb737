"""Tells one function of a LambdaLR from another, since no state_dict() has it."""

import dis
import gc
import sys
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any

import numpy as np

from paceline.torch.loop.schedulers import family_of

_SAMPLES = sorted({int(2 ** (it / 4)) - 1 for it in range(81)})  # Positions, up to a million.
_PURE_MODULES = "math", "_bisect", "_operator", "numpy"
_PURE = {"min", "max", "abs", "round", "pow", "divmod", "len", "sum", "all", "any", "sorted"}
_PURE |= {"isinstance", "issubclass", "getattr", "hasattr", "dict.get", "dict.items", "list.index"}
_STORES = "STORE", "DELETE", "IMPORT", "SETUP_WITH", "BEFORE_WITH", "LOAD_SPECIAL"
_DRAWS = {*dir(np.random.Generator), *dir(np.random.RandomState)} - {"beta", "gamma", "power"}


class _Impure(BaseException):
    """Comes before the function has changed anything."""


def formulas_of(scheduler: Any) -> str:
    """A checksum of what its functions give, less those that change something or draw lots."""
    held = {id(it): it for each in family_of(scheduler) for it in getattr(each, "lr_lambdas", ())}
    is_collecting = gc.isenabled()
    gc.disable()  # A finalizer would look like the function's own work.
    try:
        with ThreadPoolExecutor(1) as pool:  # The script's thread may have a profiler.
            both = [list(pool.map(_values_of, held.values())) for _ in range(2)]
    finally:
        if is_collecting:
            gc.enable()
    values = [it for first, again in zip(*both, strict=True) if first == again for it in first]
    return f"{zlib.crc32(repr(values).encode()):08x}" if values else ""


def _values_of(formula: Callable[[int], Any]) -> list[str]:
    try:
        return [_value_of(formula, it) for it in _SAMPLES]
    except _Impure:
        return []


def _value_of(formula: Callable[[int], Any], position: int) -> str:
    sys.setprofile(_guard)
    try:
        return f"{float(formula(position)):.7g}"
    except Exception:  # It may be meant only for the positions that the run has.
        return ""
    finally:
        sys.setprofile(None)


def _guard(frame: FrameType, event: str, callee: Any) -> None:
    if event == "call":
        is_ours = frame.f_globals.get("__name__", "").startswith("paceline.")
        is_plain = all(isinstance(it, int | float | str | None) for it in frame.f_locals.values())
        if is_ours or (_may_store(frame.f_code, is_plain) and frame.f_code.co_name != "__len__"):
            raise _Impure
    elif event == "c_call" and callee is not sys.setprofile:
        module = callee.__module__ or ""
        if not (callee.__qualname__ in _PURE or module.startswith(_PURE_MODULES)):
            raise _Impure


@lru_cache(256)
def _may_store(code: CodeType, has_only_numbers: bool) -> bool:
    """It counts what the profile hook does not see: `with`, `+=` on a list, and NumPy's draws."""
    for step in dis.get_instructions(code):
        name = step.opname
        is_local = "FAST" in name or step.argval in code.co_cellvars
        is_in_place = name.startswith("INPLACE") or (name == "BINARY_OP" and "=" in step.argrepr)
        if (name.startswith(_STORES) and not is_local) or (is_in_place and not has_only_numbers):
            return True
    return not _DRAWS.isdisjoint(code.co_names)
