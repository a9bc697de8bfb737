"""SHA-256 of all that a value holds, with its types, shapes and keys."""

import dataclasses
import hashlib
import math
from collections import UserDict, deque
from collections.abc import Iterable
from itertools import chain, islice
from pathlib import PurePath
from types import NoneType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor

ARRAYS = Tensor, torch.nn.Parameter, np.ndarray, np.memmap  # Another subclass may hold more.
_NUMBERS = {int, float, bool, complex, NoneType}
_DEEPEST = 16
_MOST_BYTES, _MOST_VALUES = 2**28, 2**20  # A plain value takes up to about a microsecond.
_VALUES_OF_AN_ARRAY, _VALUES_OF_A_CONTAINER = 16, 3  # Apart from what they hold.
_BYTES_AT_A_TIME, _NUMBERS_AT_A_TIME = 2**22, 2**10


def joined(label: str, hashes: Iterable[bytes]) -> bytes:
    return _hash(f"parts of {label}", b"".join(hashes))


class Hasher:
    """It raises at anything that it cannot read whole, and once it would have read too much.

    It counts work and not time, so that each launch gives up on the same data.
    """

    def __init__(self) -> None:
        self._bytes, self._values = _MOST_BYTES, _MOST_VALUES

    def spend(self, size: int = 0, values: int = 0) -> None:
        self._bytes -= size
        self._values -= values
        if self._bytes < 0 or self._values < 0:
            raise OverflowError

    def of_value(self, value: Any, depth: int = 0) -> bytes:
        kind = type(value)
        self.spend(values=1)
        if kind in _NUMBERS or kind is range or isinstance(value, PurePath):
            return _hash("literal", self._printed(value).encode())
        if kind is str or kind is bytes:
            self.spend(len(value))
            data = value if kind is bytes else value.encode(errors="surrogatepass")
            return _hash(kind.__name__, data)
        if (kind in ARRAYS or isinstance(value, np.generic)) and not _holds_objects(value):
            self.spend(value.nbytes, _VALUES_OF_AN_ARRAY)
            return _hash(self._label_of(value, value.shape), _bytes_of(value))
        if depth == _DEEPEST:
            raise RecursionError
        members = list(islice(_members_of(value), self._values + 1))
        self.spend(values=len(members) + _VALUES_OF_A_CONTAINER)
        if kind in (list, tuple) and _NUMBERS.issuperset(map(type, members)):
            count = _NUMBERS_AT_A_TIME
            parts = (members[at : at + count] for at in range(0, len(members), count))
            return _hash(f"numbers in {kind.__name__}", "".join(map(self._printed, parts)).encode())
        return joined(kind.__qualname__, [self.of_value(it, depth + 1) for it in members])

    def of_rows(self, array: Any, positions: list[int]) -> list[bytes]:
        """As of_value(array[it]) for each, but faster."""
        if _holds_objects(array):
            return [self.of_value(array[it]) for it in positions]
        array = array.detach() if isinstance(array, Tensor) else array
        size = math.prod(array.shape[1:]) * array.itemsize
        label, count = self._label_of(array, array.shape[1:]), _BYTES_AT_A_TIME // max(size, 1) + 1
        self.spend(size * len(positions), len(positions) + 2 * _VALUES_OF_AN_ARRAY)
        hashes = []
        for first in range(0, len(positions), count):
            chosen = np.array([_index_of(it) for it in positions[first : first + count]])
            data = _bytes_of(array[chosen])
            hashes += [_hash(label, data[at * size : (at + 1) * size]) for at in range(len(chosen))]
        return hashes

    def _printed(self, value: Any) -> str:
        """A long integer is slow to print."""
        text = ascii(value)
        self.spend(values=len(text) // 16)
        return text

    def _label_of(self, array: Any, shape: tuple[int, ...]) -> str:
        dtype = kind = array.dtype
        if not isinstance(array, Tensor):
            kind = _hash("fields", str(dtype).encode()).hex()[:32] if dtype.names else dtype.str
            self.spend(values=4 * len(dtype.names or ()))
        return f"{kind} {tuple(shape)}"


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
        return chain.from_iterable(value.items())
    if type(value) is np.ndarray and not value.dtype.names:
        return chain([value.shape], value.flat)
    attributes = getattr(value, "__dict__", None)
    kind: Any
    for kind in tuple, list, deque:
        if isinstance(value, kind):  # A subclass's own methods may load examples.
            return chain([attributes], kind.__iter__(value))
    if isinstance(value, dict):
        return chain([attributes], dict.items(value))
    if isinstance(value, UserDict | SimpleNamespace):
        return [attributes]
    if dataclasses.is_dataclass(value):
        fields = {it.name: getattr(value, it.name, None) for it in dataclasses.fields(value)}
        return [fields | (attributes or {})]
    raise TypeError(type(value))


def _holds_objects(array: Any) -> bool:
    return not isinstance(array, Tensor) and array.dtype.hasobject


def _bytes_of(array: Any) -> memoryview:
    """Of a copy, since numpy() keeps a tensor from ever being resized."""
    if not isinstance(array, Tensor):
        return memoryview(np.ascontiguousarray(array).tobytes())
    if array.is_quantized or array.is_nested:
        raise TypeError(array.dtype)
    copy = array.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
    return copy.flatten().view(torch.uint8).numpy().data  # NumPy lacks types such as bfloat16.
