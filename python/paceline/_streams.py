"""Finds the streams that an iterator of batches draws on. What it takes from those is gone."""

import gc
import io
from collections import deque
from collections.abc import Iterator
from types import FunctionType, GeneratorType, MethodType
from typing import Any

from paceline._spare import is_standard

_DEEPEST, _MOST_MEMBERS = 6, 64


def streams_of(iterator: Iterator[Any]) -> dict[int, Any]:
    """By their ids, the iterators and queues that it refers to, and itself."""
    met: dict[int, Any] = {}
    level = [(iterator, False)]
    for _ in range(_DEEPEST):
        new = {id(it): (it, is_inside) for it, is_inside in level if id(it) not in met}
        met |= {key: it for key, (it, _) in new.items()}
        level = [
            (part, is_inside or not is_standard(it))
            for it, is_inside in new.values()
            if is_standard(it) or not is_inside  # An object's objects may be the whole program.
            for part in _parts_of(it)
        ]
    return {key: it for key, it in met.items() if _is_stream(it)}


def _parts_of(value: Any) -> list[Any]:
    if isinstance(value, FunctionType):
        named = (value.__globals__.get(it) for it in value.__code__.co_names)
        return [*named, *(value.__closure__ or ())]
    if isinstance(value, MethodType):
        return [value.__self__]
    if isinstance(value, GeneratorType) and (frame := value.gi_frame) is not None:
        named = (frame.f_globals.get(it) for it in frame.f_code.co_names)
        return [*named, *frame.f_locals.values()]
    if isinstance(value, dict | list | tuple | set | deque) and len(value) > _MOST_MEMBERS:
        return []
    if type(value).__name__ in ("module", "type", "frame", "traceback"):
        return []
    has_attributes = not is_standard(value) and type(value).__dictoffset__
    return list(vars(value).values()) if has_attributes else gc.get_referents(value)


def _is_stream(value: Any) -> bool:
    if isinstance(value, io.IOBase):
        return not isinstance(value, io.BufferedWriter) and "r" in str(getattr(value, "mode", "r"))
    if isinstance(value, Iterator):  # A DataLoader begins that one anew for each loop.
        return not getattr(value, "_persistent_workers", False)
    return isinstance(value, deque) or hasattr(type(value), "get_nowait")
