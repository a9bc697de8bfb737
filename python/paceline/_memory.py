"""Arrays over memory that the library owns."""

import numpy as np
from numpy.typing import NDArray

from paceline import _native

_TYPE_CODE = np.dtype(np.float32).str


class _Memory:
    """The base of an array, which keeps the library's memory for as long as any view of it."""

    def __init__(self, owner: _native.Handle, address: int | None, shape: tuple[int, ...]) -> None:
        self._owner = owner
        self.__array_interface__ = {
            "version": 3,
            "typestr": _TYPE_CODE,
            "shape": shape,
            "data": (address, False),
        }


def floats_at(
    owner: _native.Handle, address: int | None, shape: tuple[int, ...]
) -> NDArray[np.float32]:
    if 0 in shape:  # The address may then be null, which NumPy refuses.
        return np.empty(shape, np.float32)
    return np.asarray(_Memory(owner, address, shape))
