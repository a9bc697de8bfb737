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
        self, among: "HandedOut", tensors: Sequence[Tensor], read: Read, copy_of: str | None
    ) -> None:
        """The script's changes to a copy are its own, and a changed copy follows no further."""
        self._tensors, self._read = [weakref.ref(it) for it in tensors], read
        self._checksums = self._present_checksums() if copy_of is not None else None
        self._among, self.copy_of, self.is_stale = among, copy_of, False

    def tensors(self) -> list[Tensor]:
        return [it for reference in self._tensors if (it := reference()) is not None]

    def follows(self) -> bool:
        if not self.tensors():
            return False
        if self.is_stale or self._checksums is None:
            return True
        present = self._present_checksums()
        pairs = zip(present, self._checksums, strict=True)
        return present[-1] is not None and all(now in (None, then) for now, then in pairs)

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
        if self._checksums is not None:
            self._checksums = self._present_checksums()

    def _present_checksums(self) -> list[int | None]:
        """None for a tensor that the script has let go of."""
        tensors = (reference() for reference in self._tensors)
        return [
            None if it is None else zlib.crc32(it.contiguous().numpy(force=True).data)
            for it in tensors
        ]


class HandedOut:
    def __init__(self) -> None:
        self._all: list[Handout] = []
        self._watched: dict[Handout, list[Tensor]] | None = None  # The script may let go of them.
        self.turn: AbstractContextManager[object] = nullcontext()  # Of threads, at the rows.

    def add(self, tensors: Sequence[Tensor], read: Read, copy_of: str | None = None) -> None:
        """`copy_of` names a collection's table."""
        with self.turn:
            self._all = [it for it in self._all if it.tensors()]
            self._all.append(Handout(self, tensors, read, copy_of))
            if self._watched is not None and copy_of is not None:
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

    def follow_table(self, table: str, ids: Tensor, rows: Tensor) -> bool:
        """The same for one table of a collection."""
        own = (it for it in self._all if it.copy_of == table)
        return any([*map(id, it.tensors())] == [id(ids), id(rows)] and it.follows() for it in own)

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
        if it.untyped_storage()._cdata != memory._cdata or not it.numel():
            continue
        if it.requires_grad and it._base is not weight:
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
