"""The result of a read."""

import ctypes
from array import array
from collections.abc import Iterator, Mapping
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from paceline import _native
from paceline._memory import floats_at
from paceline._table import Request, Table

Mode = Literal["lockstep", "bounded", "async"]


def mode_and_bound(bound: int) -> tuple[Mode, int | None]:
    if bound < 0:
        return "async", None
    return "bounded" if bound else "lockstep", bound


class Read(Mapping[Table | str, NDArray[np.float32]]):
    """Float32 arrays by table or by table name, which are the caller's to keep and to change.

    A sparse table gives a row for each key asked for, in the keys' shape. Every value holds at
    least `version`, and all live workers' steps below `min_clock`. `mode` and `bound` are those of
    `clock`. If it is `previewed`, the values may hold steps that are yet to be saved, or never are.
    """

    def __init__(self, handle: _native.Handle, request: Request) -> None:
        info, previewed = _native.ReadInfo(), ctypes.c_bool()
        _native.call("read_describe", handle.pointer, ctypes.byref(info))
        _native.call("read_previewed", handle.pointer, ctypes.byref(previewed))
        self.previewed: bool = previewed.value
        self.clock: int = info.clock
        self.mode, self.bound = mode_and_bound(info.bound)
        self.version: int = info.version
        self.min_clock: int = info.min_clock
        self._addresses = array("Q", [0]) * len(request.key_shapes)  # Quicker than ctypes' array.
        answer = self._addresses.buffer_info()[0]
        _native.call("read_all_values", handle.pointer, *request.arguments, answer)
        self._handle, self._lineup, self._key_shapes = handle, request.lineup, request.key_shapes
        self._arrays: dict[str, NDArray[np.float32]] = {}

    def __getitem__(self, table: Table | str) -> NDArray[np.float32]:
        name = table.name if isinstance(table, Table) else table
        if name not in self._arrays:
            self._arrays[name] = floats_at(self._handle, *self._place(name))
        return self._arrays[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._lineup.places)

    def __len__(self) -> int:
        return len(self._lineup.places)

    def __getstate__(self) -> dict[str, object]:
        """A copy has the arrays alone."""
        return {**vars(self), "_arrays": dict(self), "_handle": None}

    def _place(self, table: str) -> tuple[int, tuple[int, ...]]:
        """The address and the shape of its array, which lasts as long as this."""
        _, _, dims, sizes, places = self._lineup
        at = places[table]
        return self._addresses[at], (*self._key_shapes[at], dims[at]) if dims[at] else (sizes[at],)

    def __repr__(self) -> str:
        return f"<Read of {list(self)} at clock {self.clock}, {self.mode}, version {self.version}>"
