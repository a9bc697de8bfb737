"""Rows that a script has been given as plain tensors, as by state_dict().

In PyTorch those share the weights' memory, and so follow the training. These are read again when
they are next used.
"""

import copy
import gc
import weakref
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from typing import Any

import torch
from torch import Tensor

from paceline.torch._intercept import (
    is_metadata,
    name_of,
    outside_modes,
    substitute,
    uncompiled,
    unintercepted,
)
from paceline.torch._interrupts import to_the_end
from paceline.torch._tripwire import arm, disarm, is_conj

Read = Callable[[], Sequence[Tensor]]
_ATTRIBUTE = "_paceline_handout"


class Handout:
    """Tensors that are read together."""

    def __init__(
        self, among: "HandedOut", tensors: Sequence[Tensor], read: Read, is_copy: bool
    ) -> None:
        """The script's changes to a copy are its own, and a changed copy follows no further."""
        self._tensors, self._read = [weakref.ref(it) for it in tensors], read
        self._checksum = self._present_checksum() if is_copy else None
        self._among, self.is_stale = among, False

    def tensors(self) -> list[Tensor]:
        return [it for reference in self._tensors if (it := reference()) is not None]

    def follows(self) -> bool:
        if not self.tensors():
            return False
        return self.is_stale or self._checksum is None or self._checksum == self._present_checksum()

    def outdate(self) -> None:
        self.is_stale = True
        for tensor in self.tensors():
            vars(tensor)[_ATTRIBUTE] = self
            tensor.__class__ = _Stale
            arm(tensor)

    def update(self) -> None:
        with self._among.turn:
            if self.is_stale:
                to_the_end(partial(self._take, self._read()))

    @outside_modes()
    def _take(self, newest: Sequence[Tensor]) -> None:
        for reference, values in zip(self._tensors, newest, strict=True):
            if (tensor := reference()) is not None:
                disarm(tensor)
                tensor.__class__ = Tensor
                vars(tensor).pop(_ATTRIBUTE, None)  # Two tables may have been given it.
                tensor.data = values.to(tensor.device, tensor.dtype, copy=values.is_inference())
        self.is_stale = False
        if self._checksum is not None:
            self._checksum = self._present_checksum()

    def _present_checksum(self) -> int:
        """Of the last tensor. The script may have let go of the others."""
        rows = self._tensors[-1]()
        return 0 if rows is None else zlib.crc32(rows.contiguous().numpy(force=True).data)


class HandedOut:
    def __init__(self) -> None:
        self._all: list[Handout] = []
        self._watched: dict[Handout, list[Tensor]] | None = None  # The script may let go of them.
        self.turn: AbstractContextManager[object] = nullcontext()  # Of threads, at the rows.

    def add(self, tensors: Sequence[Tensor], read: Read, is_copy: bool) -> None:
        with self.turn:
            self._all = [it for it in self._all if it.tensors()]
            self._all.append(Handout(self, tensors, read, is_copy))
            if self._watched is not None and is_copy:
                self._watched[self._all[-1]] = list(tensors)

    @contextmanager
    def watching_copies(self) -> Iterator[Callable[[], bool]]:
        """Gives a function that says whether the block has changed any."""
        watched = self._watched = {it: it.tensors() for it in self._all if it.follows()}
        try:
            yield lambda: not all(it.follows() for it in watched)
        finally:
            self._watched = None

    def count_in(self, memory: int) -> int:
        with unintercepted():
            tensors = (each for it in self._all for each in it.tensors())
            return sum(it.untyped_storage()._cdata == memory for it in tensors)

    def follows(self, tensor: Tensor) -> bool:
        """Whether it stands for the weights as they are now."""
        return any(each is tensor and it.follows() for it in self._all for each in it.tensors())

    def outdate(self) -> None:
        self._all = [it for it in self._all if it.follows()]
        for handout in self._all:
            if not handout.is_stale:
                to_the_end(handout.outdate)

    def update(self) -> None:
        for handout in [it for it in self._all if it.tensors()]:
            handout.update()

    def let_go(self) -> None:
        """They keep the present values."""
        self.update()
        self._all = []


def views_of(weight: Tensor) -> list[tuple[Tensor, int]]:
    """The script's other tensors within a weight's memory, with the places where they begin."""
    memory = weight.untyped_storage()
    # The weight and `memory` are two users. PyTorch has no list of the others.
    if torch._C._storage_Use_Count(memory._cdata) <= 2 or not weight.is_contiguous():
        return []
    views = []
    for it in gc.get_objects():
        if type(it) is not Tensor or not torch._C._has_storage(it) or it.dtype != weight.dtype:
            continue
        if it.untyped_storage()._cdata != memory._cdata or it.requires_grad or not it.numel():
            continue
        first = int(it.storage_offset() - weight.storage_offset())
        last = first + sum(
            (side - 1) * step for side, step in zip(it.shape, it.stride(), strict=True)
        )
        if first >= 0 and last < weight.numel():
            views.append((it, first))
    return views


class _Stale(Tensor):
    is_conj = is_conj

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, _: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if is_metadata(name_of(function)):
            with unintercepted():
                return function(*args, **kwargs or {})
        substitute((args, kwargs), _updated)
        return function(*args, **kwargs or {})

    def _values_when_tripped(self, _: str) -> Tensor:
        return _updated(self)

    def __deepcopy__(self, memo: Any) -> Any:
        return copy.deepcopy(_updated(self), memo)

    def __reduce_ex__(self, protocol: Any) -> Any:
        plain: Any = _updated(self)
        return plain.__reduce_ex__(protocol)


def _updated(tensor: Tensor) -> Tensor:
    if isinstance(tensor, _Stale) and (handout := vars(tensor).get(_ATTRIBUTE)):
        handout.update()
    return tensor
