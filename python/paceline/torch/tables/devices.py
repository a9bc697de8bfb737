"""Every copy between a device and the host. Many tensors go in one, since each copy waits."""

import ctypes
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from paceline._packed import Values

Floats = NDArray[np.float32]
Kind = tuple[torch.device, torch.dtype]

_HOST_FLOATS = torch.device("cpu"), torch.float32
_memcmp = ctypes.CDLL(None).memcmp
_memcmp.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t


def to_host(tensors: Sequence[Tensor]) -> list[Floats]:
    """As float32. Those that are so already, and on the host, are not copied."""
    return arrays_on_host([it if it.dtype == torch.float32 else it.float() for it in tensors])


def to_push(tensors: Sequence[Tensor], factors: Sequence[float]) -> list[Values]:
    floats = on_host([it if it.dtype == torch.float32 else it.float() for it in tensors])
    pairs = zip(map(Tensor.contiguous, floats), factors, strict=True)
    return [Values(it.data_ptr(), it.numel(), factor, it) for it, factor in pairs]


def copy_of(tensor: Tensor, may_share: bool = True) -> Tensor:
    """On the host, PyTorch shares the memory until either is written, in whatever way."""
    tensor = tensor.detach() if tensor.requires_grad else tensor
    is_plain = type(tensor) is Tensor and tensor.is_cpu and not tensor.is_neg()
    if may_share and is_plain and tensor.is_contiguous():
        memory = tensor.untyped_storage()  # One that NumPy sees is not resizable.
        if memory.resizable() and memory.nbytes() == tensor.nbytes and not tensor.is_pinned():
            return torch._lazy_clone(tensor)
    return tensor.clone(memory_format=torch.contiguous_format)


def arrays_on_host(tensors: Sequence[Tensor]) -> list[NDArray[Any]]:
    """Those that are on the host already are not copied."""
    return [each.numpy(force=True) for each in on_host(tensors)]


def on_host(tensors: Sequence[Tensor]) -> list[Tensor]:
    results = list(tensors)
    away = [(at, (it.device, it.dtype)) for at, it in enumerate(tensors) if not it.is_cpu]
    for (_, dtype), places in _places_by_kind(away).items() if away else ():
        _move_together(results, places, (torch.device("cpu"), dtype))
    return results


def to_devices(tensors: Sequence[Tensor], kinds: Sequence[Kind]) -> list[Tensor]:
    """Takes float32 tensors on the host, and copies none that is wanted as it is."""
    results = list(tensors)
    others = ((at, kind) for at, kind in enumerate(kinds) if kind != _HOST_FLOATS)
    for kind, places in _places_by_kind(others).items():
        _move_together(results, places, kind)
    return results


def typed_like(arrays: Sequence[Floats], models: Sequence[Tensor]) -> list[Tensor]:
    """Each array on the device and in the type of its model."""
    tensors = [
        torch.from_numpy(it) if model.is_floating_point() else torch.from_numpy(it).round()
        for it, model in zip(arrays, models, strict=True)
    ]
    return to_devices(tensors, [(model.device, model.dtype) for model in models])


def moved_like(tensor: Tensor, model: Tensor) -> Tensor:
    """One tensor of any type, to the device of its model."""
    return tensor.to(model.device)


def same(now: Tensor, before: Tensor) -> bool:
    return not differing([now], [before])


def differing(now: Sequence[Tensor], before: Sequence[Tensor]) -> list[int]:
    """The places of the tensors whose values have changed. A cast or a move is no change."""
    places: list[int] = []
    pending: dict[torch.device, dict[int, Tensor]] = defaultdict(dict)
    for at, (new, old) in enumerate(zip(now, before, strict=True)):
        if new.dtype != old.dtype and new.is_floating_point() and old.is_floating_point():
            old = old.to(new.dtype)
        if new.shape != old.shape or new.dtype != old.dtype:
            places.append(at)
        elif not new.is_cpu:
            pending[new.device][at] = unequal(new, moved_like(old, new)).any()
        elif not _have_same_bytes(new, old if old.is_cpu else old.cpu()):
            places.append(at)
    for answers in pending.values():
        changed = torch.stack(list(answers.values())).tolist()
        places += (at for at, is_changed in zip(answers, changed, strict=True) if is_changed)
    return places


def unequal(one: Tensor, other: Tensor) -> Tensor:
    """For each element. A NaN equals a NaN here."""
    return (one != other) & ~(one.isnan() & other.isnan())


def _move_together(tensors: list[Tensor], places: list[int], kind: Kind) -> None:
    flat = torch.cat([tensors[at].reshape(-1) for at in places])
    flat = flat.to(*kind, non_blocking=flat.is_cpu)
    start = 0
    for at in places:
        # Through .data, autograd lets each part be changed in place without minding the others.
        part = flat[start : start + tensors[at].numel()]
        tensors[at], start = part.view(tensors[at].shape).data, start + len(part)


def _places_by_kind(kinds: Iterable[tuple[int, Kind]]) -> dict[Kind, list[int]]:
    places = defaultdict(list)
    for at, kind in kinds:
        places[kind].append(at)
    return places


def _have_same_bytes(one: Tensor, other: Tensor) -> bool:
    if not (one.is_contiguous() and other.is_contiguous()):
        one, other = one.detach().contiguous(), other.detach().contiguous()
    first, second = _address_of(one), _address_of(other)
    return not one.nbytes or first == second or not _memcmp(first, second, one.nbytes)


def _address_of(tensor: Tensor) -> int:
    """data_ptr() would count as a write."""
    return int(torch._C._data_address(tensor) + tensor.storage_offset() * tensor.itemsize)  # type: ignore[attr-defined]
