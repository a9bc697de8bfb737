"""Copies a batch, in case its step is dropped after the loop's body has changed it in place."""

import array
import copy
import dataclasses
import enum
import sys
import weakref
from collections import UserDict, UserList, deque
from collections.abc import Iterator
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

import numpy as np

_ATOMS = frozenset({int, float, bool, str, bytes, type(None)})
# An object of another class may lead to the whole data set, or the whole program.
_DEEPEST_OBJECT = 3
_MOST_BYTES_OF_ATTRIBUTE = 2**28
_MOST_MEMBERS_OF_ATTRIBUTE = 2**14
# Up to these sizes, an attribute that all batches have may be a buffer that is refilled.
_MOST_BYTES_OF_BUFFER = 2**22
_MOST_MEMBERS_OF_BUFFER = 2**10


class Spares:
    """Arrays, tensors, containers and objects that hold arrays are copied. The rest is shared.

    So is an object's attribute that the batch before had too, which is not the batch's own.
    Copies `of_buffers` must also outlast a source that refills what it has handed over.
    """

    def __init__(self, of_buffers: bool = False) -> None:
        self._of_buffers = of_buffers
        self._before: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._met: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        # Containers have no weak references.
        self._containers_before: dict[int, Any] = {}
        self._containers: dict[int, Any] = {}
        self._copies: dict[int, Any] = {}
        self._arrays = 0
        self._devices: set[Any] = set()  # Whose tensors the copy has met.
        self.is_partial = False  # The latest copy shares an iterator, or lacks a graph.

    def of(self, batch: Any) -> Any:
        self.is_partial = False
        try:
            spare = self._copied(batch, 0)
            for device in self._devices if self._of_buffers else ():
                _await_streams(device)  # Before the source refills its buffer, on any of them.
            return spare
        finally:
            self._copies, self._devices = {}, set()
            self._containers_before, self._containers = self._containers, {}
            if self._met or self._before:
                self._before, self._met = self._met, weakref.WeakValueDictionary()

    def _copied(self, value: Any, depth: int) -> Any:
        """`depth` counts the objects of other classes that it lies in."""
        if type(value) in _ATOMS:
            return value
        if id(value) not in self._copies:
            self._copies[id(value)] = value
            if not depth or self._is_own(value):
                with suppress(TypeError, AttributeError):  # It cannot be changed, or not be copied.
                    self._copies[id(value)] = self._copy(value, depth)
        return self._copies[id(value)]

    def _is_own(self, value: Any) -> bool:
        if isinstance(value, dict | list | set | tuple | deque):
            self._containers[id(value)] = value
            is_small = len(value) <= _MOST_MEMBERS_OF_ATTRIBUTE
            is_buffer = self._of_buffers and len(value) <= _MOST_MEMBERS_OF_BUFFER
            return is_buffer or (is_small and id(value) not in self._containers_before)
        with suppress(TypeError):  # It takes no weak reference.
            self._met[id(value)] = value
        size = _bytes_of(value) if isinstance(value, np.ndarray | _class("torch", "Tensor")) else 0
        is_buffer = self._of_buffers and 0 < size <= _MOST_BYTES_OF_BUFFER
        return is_buffer or (size <= _MOST_BYTES_OF_ATTRIBUTE and id(value) not in self._before)

    def _copy(self, value: Any, depth: int) -> Any:
        spare: Any = value
        if isinstance(value, np.ndarray):
            self._arrays += 1
            spare = self._copy_array(value, depth)
        elif isinstance(value, memoryview):
            self._arrays += 1
            spare = self._copy_array(np.asarray(value), depth).data
        elif isinstance(value, _class("torch", "Tensor")):
            self._arrays += 1
            spare = self._copy_tensor(value)
        elif isinstance(value, tuple):
            members = [self._copied(each, depth) for each in value]
            if any(new is not old for new, old in zip(members, value, strict=True)):
                spare = _tuple_like(value, members)
                self._copy_attributes(value, spare, depth)
        elif isinstance(value, dict):
            spare = copy.copy(value)
            for key, each in value.items():
                spare[key] = self._copied(each, depth)
        elif isinstance(value, list):
            spare = copy.copy(value)
            if not _ATOMS.issuperset(map(type, value)):
                spare[:] = [self._copied(each, depth) for each in value]
        elif isinstance(value, deque):
            spare = copy.copy(value)
            spare.clear()
            spare.extend(self._copied(each, depth) for each in value)
        elif isinstance(value, Iterator) and is_standard(value) and not depth:
            spare, self.is_partial = iter(list(value)) if self._of_buffers else value, True
        elif isinstance(value, type):
            pass
        elif dataclasses.is_dataclass(value) or isinstance(
            value, UserDict | UserList | SimpleNamespace
        ):
            self._copy_attributes(value, spare := copy.copy(value), depth)
        elif (whole := _deep_copy(value)) is not None:
            self._arrays += 1
            spare = whole
            if isinstance(value, _class("pandas", "DataFrame") | _class("pandas", "Series")):
                self._copy_cells(spare, depth)
        elif depth < _DEEPEST_OBJECT and _may_be_record(value):
            arrays, record = self._arrays, object.__new__(type(value))
            self._copy_attributes(value, record, depth + 1)
            spare = record if self._arrays > arrays else value
        return spare

    def _copy_tensor(self, tensor: Any) -> Any:
        """Its values may still be on their way, on a stream that only the loop's body waits for."""
        if not tensor.is_cpu and tensor.device not in self._devices:
            self._devices.add(tensor.device)
            _await_streams(tensor.device)
        if isinstance(tensor, _class("torch.nn", "Parameter")):
            return tensor
        if self._of_buffers and tensor.grad_fn is not None:  # Its gradient must reach the model.
            return tensor.clone()
        self.is_partial |= tensor.grad_fn is not None  # backward() frees its graph.
        return tensor.detach().clone().requires_grad_(tensor.requires_grad)

    def _copy_array(self, array: Any, depth: int) -> Any:
        if not (array.flags.writeable or array.dtype == object or self._of_buffers):
            return array
        spare = array.copy("K")
        if array.dtype == object and not _ATOMS.issuperset(map(type, array.flat)):
            for place, each in np.ndenumerate(array):
                spare[place] = self._copied(each, depth)
        return spare

    def _copy_cells(self, table: Any, depth: int) -> None:
        """A deep copy of a DataFrame or a Series still shares the objects in it."""
        if table.ndim == 2:
            for column in np.flatnonzero(table.dtypes == "object").tolist():
                cells = table.iloc[:, column].copy()
                self._copy_cells(cells, depth)
                table.isetitem(column, cells)
        elif table.dtype == "object":
            table.iloc[:] = self._copy_array(table.to_numpy(), depth)

    def _copy_attributes(self, value: Any, spare: Any, depth: int) -> None:
        for name, each in _attributes_of(value).items():
            object.__setattr__(spare, name, self._copied(each, depth))


def _await_streams(device: Any) -> None:
    accelerators = sys.modules["torch"].accelerator
    present = accelerators.current_accelerator()
    if present is not None and present.type == device.type:
        accelerators.synchronize(device)


def is_standard(value: object) -> bool:
    return type(value).__module__ in ("builtins", "itertools")


def differs(value: Any, spare: Any) -> bool:
    """Whether a batch has changed since that copy of it was made."""
    if value is spare:
        return False
    if type(value) is not type(spare):
        return True
    if type(value) in _ATOMS or isinstance(value, set | bytearray | array.array):
        return bool(value != spare and (value == value or spare == spare))
    try:
        parts, spares = _parts_of(value), _parts_of(spare)
        return len(parts) != len(spares) or any(map(differs, parts, spares))
    except RuntimeError:  # It holds itself, or a tensor with no plain bytes.
        return True


def _parts_of(value: Any) -> Any:
    if isinstance(value, _class("torch", "Tensor")):
        torch, tensor = sys.modules["torch"], value.detach()
        if tensor.is_nested or tensor.layout != torch.strided:
            tensor = tensor._values() if tensor.is_sparse else tensor.values()
        flat = tensor.cpu().reshape(-1).clone(memory_format=torch.contiguous_format)
        return [tuple(tensor.shape), flat.view(torch.uint8).numpy()]
    if isinstance(value, np.ndarray | memoryview):
        value = np.asarray(value)
        return [value.shape, value.tolist() if value.dtype.hasobject else value.tobytes()]
    if isinstance(value, _class("pandas", "Series")):
        return [value.to_numpy()]
    if isinstance(value, dict | _class("pandas", "DataFrame")):
        return list(value.items())
    return value if isinstance(value, list | tuple | deque) else [_attributes_of(value)]


def _class(package: str, name: str) -> Any:
    """If nobody has imported the package, a class that nothing has."""
    return getattr(sys.modules.get(package), name, Spares)


def _bytes_of(array: Any) -> int:
    return int(array.nbytes if isinstance(array, np.ndarray) else array.numel() * array.itemsize)


def _tuple_like(value: tuple[Any, ...], members: list[Any]) -> Any:
    """A subclass's own constructor may take anything."""
    try:
        return tuple.__new__(type(value), members)
    except TypeError:  # It is written in C, as the results of torch.sort are.
        return type(value)(members)


def _attributes_of(value: Any) -> dict[str, Any]:
    slots = {
        name: getattr(value, name)
        for kind in type(value).__mro__
        if "__slots__" in vars(kind)
        for name, member in vars(kind).items()
        if type(member).__name__ == "member_descriptor" and hasattr(value, name)
    }
    return slots | (vars(value) if type(value).__dictoffset__ else {})


def _deep_copy(value: Any) -> Any | None:
    """Of what has PyTorch's mark of a custom batch, or is a table of pandas."""
    kind = type(value)
    if (
        isinstance(value, set | bytearray | array.array)
        or hasattr(kind, "pin_memory")
        or hasattr(kind, "iloc")
    ):
        with suppress(Exception):  # It holds a file, say.
            return copy.deepcopy(value)
    return None


def _may_be_record(value: Any) -> bool:
    """The end of a copy must not close or delete what the original stands for."""
    torch = sys.modules.get("torch")
    others = (enum.Enum, torch.nn.Module, torch.utils.data.Dataset) if torch else enum.Enum
    return not hasattr(type(value), "__del__") and not isinstance(value, others)
