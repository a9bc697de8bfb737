"""SHA-256 of all that a value holds, with its types, shapes and keys."""

import dataclasses
import hashlib
import math
from collections import UserDict, deque
from collections.abc import Iterable
from pathlib import PurePath
from types import NoneType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor

ARRAYS = Tensor, torch.nn.Parameter, np.ndarray, np.memmap  # Another subclass may hold more.
_NUMBERS = {int, float, bool, complex, NoneType}
_DEEPEST = 16
_MOST_VALUES = 2**20
_BYTES_AT_A_TIME = 2**22


def joined(label: str, hashes: Iterable[bytes]) -> bytes:
    return _hash(f"parts of {label}", b"".join(hashes))


class Hasher:
    """It raises at anything that it cannot read whole, and before it would read too much."""

    def __init__(self, most_bytes: int) -> None:
        self._bytes, self._values = most_bytes, _MOST_VALUES

    def spend(self, size: int = 0, values: int = 0) -> None:
        self._bytes -= size
        self._values -= values
        if self._bytes < 0 or self._values < 0:
            raise OverflowError

    def of_value(self, value: Any, depth: int = 0) -> bytes:
        kind = type(value)
        if kind in _NUMBERS or kind is range or isinstance(value, PurePath):
            return _hash("literal", ascii(value).encode())
        if kind is str or kind is bytes:
            self.spend(len(value))
            data = value if kind is bytes else value.encode(errors="surrogatepass")
            return _hash(kind.__name__, data)
        if (kind in ARRAYS or isinstance(value, np.generic)) and not _holds_objects(value):
            self.spend(value.nbytes)
            return _hash(_label_of(value, value.shape), _bytes_of(value))
        if depth == _DEEPEST:
            raise RecursionError
        members = _members_of(value)
        self.spend(values=len(members))
        if kind in (list, tuple) and _NUMBERS.issuperset(map(type, members)):
            return _hash("literal", ascii(value).encode())
        return joined(kind.__qualname__, [self.of_value(it, depth + 1) for it in members])

    def of_rows(self, array: Any, positions: list[int]) -> list[bytes]:
        """As of_value(array[it]) for each, but faster."""
        if _holds_objects(array):
            return [self.of_value(array[it]) for it in positions]
        array = array.detach() if isinstance(array, Tensor) else array
        size = math.prod(array.shape[1:]) * array.itemsize
        self.spend(size * len(positions))
        label, count = _label_of(array, array.shape[1:]), _BYTES_AT_A_TIME // max(size, 1) + 1
        hashes = []
        for first in range(0, len(positions), count):
            chosen = np.array([_index_of(it) for it in positions[first : first + count]])
            data = _bytes_of(array[chosen])
            hashes += [_hash(label, data[at * size : (at + 1) * size]) for at in range(len(chosen))]
        return hashes


def _hash(label: str, data: bytes | memoryview) -> bytes:
    whole = hashlib.sha256(f"{label}\0".encode())
    whole.update(data)
    return whole.digest()


def _index_of(position: Any) -> int:
    """NumPy must not see a tensor of the script's."""
    if type(position) is not int and getattr(position, "ndim", None) == 0:
        position = position.item()
    if type(position) is not int:
        raise TypeError(type(position))
    return position


def _members_of(value: Any) -> Any:
    if type(value) in (list, tuple, deque):
        return value
    if type(value) is dict:
        return [it for pair in value.items() for it in pair]
    if type(value) is np.ndarray:
        return [value.shape, *value.ravel().tolist()]
    attributes = getattr(value, "__dict__", None)
    kind: Any
    for kind in tuple, list, deque:
        if isinstance(value, kind):  # A subclass's own methods may load examples.
            return [attributes, *kind.__iter__(value)]
    if isinstance(value, dict):
        return [attributes, *dict.items(value)]
    if isinstance(value, UserDict | SimpleNamespace):
        return [attributes]
    if dataclasses.is_dataclass(value):
        fields = {it.name: getattr(value, it.name, None) for it in dataclasses.fields(value)}
        return [fields | (attributes or {})]
    raise TypeError(type(value))


def _holds_objects(array: Any) -> bool:
    return not isinstance(array, Tensor) and array.dtype.hasobject


def _label_of(array: Any, shape: tuple[int, ...]) -> str:
    dtype = array.dtype
    return f"{dtype if isinstance(array, Tensor) or dtype.names else dtype.str} {tuple(shape)}"


def _bytes_of(array: Any) -> memoryview:
    """Of a copy, since numpy() keeps a tensor from ever being resized."""
    if not isinstance(array, Tensor):
        return memoryview(array.tobytes())
    if array.is_quantized or array.is_nested:
        raise TypeError(array.dtype)
    copy = array.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
    return copy.flatten().view(torch.uint8).numpy().data  # NumPy lacks types such as bfloat16.
