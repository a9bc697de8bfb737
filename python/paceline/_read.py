"""The result of a read."""

import ctypes
import math
from collections.abc import Iterator, Mapping
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from paceline import _native
from paceline._memory import floats_at
from paceline._table import Request, Table

Mode = Literal["lockstep", "bounded", "async"]

_MOST_FLOATS_TO_COPY = 2**14


def mode_and_bound(bound: int) -> tuple[Mode, int | None]:
    if bound < 0:
        return "async", None
    return "bounded" if bound else "lockstep", bound


def _arrays(read: _native.Handle, request: Request) -> dict[str, NDArray[np.float32]]:
    addresses = (ctypes.c_void_p * len(request.parts))()
    _native.call("read_all_values", read.pointer, *request.arguments, addresses)
    arrays = {}
    for (table, keys), address in zip(request.parts, addresses, strict=True):
        shape = (*keys, table.dim) if table.dim else (table.size,)
        # An array that is kept must not keep the others. A handle costs more than a small copy.
        if math.prod(shape) <= _MOST_FLOATS_TO_COPY:
            arrays[table.name] = floats_at(read, address, shape).copy()
            continue
        owner = _native.Handle("read_only", read.pointer, request.catalog.addresses[table.name])
        arrays[table.name] = floats_at(owner, address, shape)
    return arrays


class Read(Mapping[Table | str, NDArray[np.float32]]):
    """Float32 arrays by table or by table name, which are the caller's to keep and to change.

    A sparse table gives a row for each key asked for, in the keys' shape. Every value holds at
    least `version`, and all live workers' steps below `min_clock`. `mode` and `bound` are those of
    `clock`. If it is `previewed`, the values may hold steps that are yet to be saved, or never are.
    If it is `rounded`, some table was asked for in fewer than 32 bits.
    """

    def __init__(self, handle: _native.Handle, request: Request) -> None:
        info, previewed, rounded = _native.ReadInfo(), ctypes.c_bool(), ctypes.c_bool()
        _native.call("read_describe", handle.pointer, ctypes.byref(info))
        _native.call("read_previewed", handle.pointer, ctypes.byref(previewed))
        _native.call("read_rounded", handle.pointer, ctypes.byref(rounded))
        self.previewed: bool = previewed.value
        self.rounded: bool = rounded.value
        self.clock: int = info.clock
        self.mode, self.bound = mode_and_bound(info.bound)
        self.version: int = info.version
        self.min_clock: int = info.min_clock
        self._arrays = _arrays(handle, request)

    def __getitem__(self, table: Table | str) -> NDArray[np.float32]:
        return self._arrays[table.name if isinstance(table, Table) else table]

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __len__(self) -> int:
        return len(self._arrays)

    def __repr__(self) -> str:
        return f"<Read of {list(self)} at clock {self.clock}, {self.mode}, version {self.version}>"
