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

from paceline.torch.loop.schedulers import family_of

_SAMPLES = sorted({int(2 ** (it / 4)) - 1 for it in range(81)})  # Positions, up to a million.
_PURE_MODULES = "math", "_bisect", "_operator", "numpy"
_PURE = {"min", "max", "abs", "round", "pow", "divmod", "len", "sum", "all", "any", "sorted"}
_PURE |= {"isinstance", "issubclass", "getattr", "hasattr", "dict.get", "dict.items", "list.index"}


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
        if is_ours or (_may_store(frame.f_code) and frame.f_code.co_name != "__len__"):
            raise _Impure
    elif event == "c_call" and callee is not sys.setprofile:
        module = callee.__module__ or ""
        if not (callee.__qualname__ in _PURE or module.startswith(_PURE_MODULES)):
            raise _Impure


@lru_cache(256)
def _may_store(code: CodeType) -> bool:
    kinds = "STORE", "DELETE", "IMPORT"
    stores = (it for it in dis.get_instructions(code) if it.opname.startswith(kinds))
    return any("FAST" not in it.opname and it.argval not in code.co_cellvars for it in stores)
