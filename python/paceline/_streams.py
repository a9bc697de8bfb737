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
    names = {"__iter__", "__next__", "__call__"}  # That the code so far may use.
    level = [(iterator, False)]
    for _ in range(_DEEPEST):
        new = {id(it): (it, is_inside) for it, is_inside in level if id(it) not in met}
        met |= {key: it for key, (it, _) in new.items()}
        level = [
            (part, is_inside or not is_standard(it))
            for it, is_inside in new.values()
            if is_standard(it) or not is_inside  # An object's objects may be the whole program.
            for part in _parts_of(it, names)
        ]
    return {key: it for key, it in met.items() if _is_stream(it)}


def _parts_of(value: Any, names: set[str]) -> list[Any]:
    if isinstance(value, FunctionType):
        names.update(value.__code__.co_names)
        named = (value.__globals__.get(it) for it in value.__code__.co_names)
        return [*named, *(value.__closure__ or ())]
    if isinstance(value, MethodType):
        return [value.__func__, value.__self__]
    if isinstance(value, GeneratorType) and (frame := value.gi_frame) is not None:
        names.update(frame.f_code.co_names)
        named = (frame.f_globals.get(it) for it in frame.f_code.co_names)
        return [*named, *frame.f_locals.values()]
    if isinstance(value, dict | list | tuple | set | deque) and len(value) > _MOST_MEMBERS:
        return []
    if type(value).__name__ in ("module", "type", "frame", "traceback"):
        return []
    if is_standard(value) or not type(value).__dictoffset__:
        return gc.get_referents(value)
    for method in [getattr(type(value), it, None) for it in names]:
        names.update(method.__code__.co_names if isinstance(method, FunctionType) else ())
    return [it for name, it in vars(value).items() if name in names]


def _is_stream(value: Any) -> bool:
    if isinstance(value, io.IOBase):
        return not isinstance(value, io.BufferedWriter) and "r" in str(getattr(value, "mode", "r"))
    if isinstance(value, Iterator):  # A DataLoader begins that one anew for each loop.
        return not getattr(value, "_persistent_workers", False)
    return isinstance(value, deque) or hasattr(type(value), "get_nowait")
