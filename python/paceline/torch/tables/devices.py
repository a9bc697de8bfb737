"""Every copy between a device and the host. Many tensors go in one, since each copy waits."""

import ctypes
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

Floats = NDArray[np.float32]
Kind = tuple[torch.device, torch.dtype]

_HOST_FLOATS = torch.device("cpu"), torch.float32
_memcmp = ctypes.CDLL(None).memcmp
_memcmp.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t


def to_host(tensors: Sequence[Tensor]) -> list[Floats]:
    """As float32. Those that are so already, and on the host, are not copied."""
    return arrays_on_host([it if it.dtype == torch.float32 else it.float() for it in tensors])


def joined_on_host(tensors: Sequence[Tensor], factors: Sequence[float]) -> Floats:
    """Each times its factor, in one new array."""
    arrays = to_host(tensors)
    joined, start = np.empty(sum(each.size for each in arrays), np.float32), 0
    with np.errstate(over="ignore"):  # The library refuses the infinities that result.
        for array, factor in zip(arrays, factors, strict=True):
            np.multiply(array, factor, out=joined[start : start + array.size].reshape(array.shape))
            start += array.size
    return joined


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
    return not one.nbytes or not _memcmp(one.data_ptr(), other.data_ptr(), one.nbytes)
