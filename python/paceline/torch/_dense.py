"""A model's parameters and buffers, beside the values that the job last gave them."""

import ctypes
from collections import Counter
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor

from paceline._read import Read
from paceline.torch._intercept import unintercepted
from paceline.torch._slots import Slot
from paceline.torch._transfer import address_of, differing, shaped_like

_memcmp = ctypes.CDLL(None).memcmp
_memcmp.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t


class _AsRead(NamedTuple):
    """Values that stay where the library put them, since making a tensor costs more than a copy."""

    read: Read
    address: int
    shape: torch.Size

    def are_in(self, tensor: Tensor) -> bool:
        """Bit for bit."""
        there = address_of(tensor) if tensor.shape == self.shape else 0
        return there != 0 and _memcmp(there, self.address, tensor.nbytes) == 0


class Copies:
    """Tensors that follow dense tables. A change is found by value, since .data leaves no trace."""

    all: Mapping[str, Any]

    def __init__(self) -> None:
        self._synced: dict[str, Tensor | _AsRead] = {}

    @property
    def moving(self) -> Collection[str]:
        """Those that a step reads."""
        raise NotImplementedError

    def tensors(self, names: Collection[str]) -> list[Tensor]:
        raise NotImplementedError

    def load(self, read: Read, names: Collection[str]) -> None:
        if not names:
            return
        tensors, others = self.tensors(names), {}
        for name, tensor in zip(names, tensors, strict=True):
            source, shape = read._place(name)
            if (target := address_of(tensor)) and shape == (tensor.numel(),):
                ctypes.memmove(target, source, tensor.nbytes)
                self._synced[name] = _AsRead(read, source, tensor.shape)
            else:
                others[name] = tensor
        torch.autograd.graph.increment_version(tensors)
        if others:
            values = shaped_like([read[name] for name in others], list(others.values()))
            with torch.no_grad():
                for tensor, value in zip(others.values(), values, strict=True):
                    tensor.copy_(value)
            self._synced.update(zip(others, values, strict=True))
        torch.clear_autocast_cache()  # It would go on giving casts of the old values.

    def changed(self, names: Collection[str]) -> dict[str, Tensor]:
        if not names:
            return {}
        known = [name for name in names if name in self._synced]
        suspects, now, before = [], [], []
        for name, tensor in zip(known, self.tensors(known), strict=True):
            synced = self._synced[name]
            if isinstance(synced, _AsRead):
                if synced.are_in(tensor):
                    continue
                synced = torch.from_numpy(synced.read[name]).view(synced.shape)
            suspects.append(name)
            now.append(tensor)
            before.append(synced)
        return {suspects[at]: now[at] for at in differing(now, before)} if suspects else {}

    def mark_synced(self, tensors: Mapping[str, Tensor]) -> None:
        self._synced.update({name: each.detach().clone() for name, each in tensors.items()})


class Parameters(Copies):
    def __init__(self, parameters: dict[str, Tensor]) -> None:
        super().__init__()
        self.all: dict[str, Tensor] = parameters
        self.trained = parameters

    @property
    def moving(self) -> Collection[str]:
        return self.trained

    def tensors(self, names: Collection[str]) -> list[Tensor]:
        return [self.all[name] for name in names]

    def have_aliases(self) -> bool:
        """Whether the script can see their values through other tensors, as from state_dict()."""
        with unintercepted():
            memories = [self.all[name].untyped_storage() for name in self.moving]
        # The parameter and `memories` are two users. cuDNN packs many weights in one memory.
        owners = Counter(each._cdata for each in memories)
        return any(torch._C._storage_Use_Count(it) > count + 1 for it, count in owners.items())


class Buffers(Copies):
    def __init__(self, slots: dict[str, Slot]) -> None:
        super().__init__()
        self.all: dict[str, Slot] = slots

    @property
    def moving(self) -> Collection[str]:
        return self.all

    def tensors(self, names: Collection[str]) -> list[Tensor]:
        return [self.all[name].get() for name in names]
