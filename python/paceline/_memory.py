"""Arrays over memory that the library owns."""

import ctypes

import numpy as np
from numpy.typing import NDArray

from paceline import _native

_FLOAT32 = np.dtype(np.float32)


class _Memory(ctypes.Array[ctypes.c_char]):
    """The base of an array, which keeps the library's memory for as long as any view of it."""

    __slots__ = ("owner",)
    _type_, _length_ = ctypes.c_char, 2**46  # One for all sizes, since a class is slow to make.
    owner: _native.Handle


def floats_at(
    owner: _native.Handle, address: int | None, shape: tuple[int, ...]
) -> NDArray[np.float32]:
    if 0 in shape:  # The address may then be null.
        return np.empty(shape, np.float32)
    assert address is not None
    memory = _Memory.from_address(address)
    memory.owner = owner
    return np.ndarray(shape, _FLOAT32, memory)  # type: ignore[arg-type]
