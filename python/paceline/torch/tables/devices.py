"""Every copy between a device and the host. Many tensors go in one, since each copy waits."""

import ctypes
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from paceline._packed import Packed, Values

Floats = NDArray[np.float32]
Kind = tuple[torch.device, torch.dtype]

_HOST = torch.device("cpu")
# Of bytes that cross to or from a GPU through pinned memory, which PyTorch keeps to use again.
_PINNED = range(2**18, 2**28)
_MOST_TO_JOIN = 2**20  # Values of a tensor that is compared with others, in a copy of them all.
_NN: Any = torch._C._nn
_flat, _unflat = _NN.flatten_dense_tensors, _NN.unflatten_dense_tensors
_memcmp = ctypes.CDLL(None).memcmp
_memcmp.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t


def to_host(tensors: Sequence[Tensor]) -> list[Floats]:
    """As float32. Those that are so already, and on the host, are not copied."""
    return arrays_on_host([it if it.dtype == torch.float32 else it.float() for it in tensors])


def to_push(ids: Packed, tensors: Sequence[Tensor], factors: Sequence[float]) -> Packed:
    """The library multiplies as it copies. But what comes from a device needs no further copy."""
    floats = [it if it.dtype == torch.float32 else it.float() for it in tensors]
    if is_lent := not all(it.is_cpu for it in floats):
        floats, factors = on_host(list(map(Tensor.mul, floats, factors))), [1.0] * len(floats)
    pairs = zip(map(Tensor.contiguous, floats), factors, strict=True)
    values = [Values(it.data_ptr(), it.numel(), factor, it) for it, factor in pairs]
    return ids._replace(values=values, is_lent=is_lent)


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
    away = {at: (_HOST, it.dtype) for at, it in enumerate(tensors) if not it.is_cpu}
    return _moved(tensors, away) if away else list(tensors)


def to_devices(tensors: Sequence[Tensor], kinds: Sequence[Kind]) -> list[Tensor]:
    """Takes float32 tensors on the host, and copies none that is wanted as it is."""
    return _moved(tensors, {at: it for at, it in enumerate(kinds) if it != (_HOST, torch.float32)})


def joined_on(device: torch.device, arrays: Sequence[NDArray[Any]]) -> Tensor:
    parts = list(map(torch.from_numpy, arrays))
    return _crossed(parts, device, parts[0].dtype)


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
    away: dict[object, dict[int, tuple[Tensor, Tensor]]] = defaultdict(dict)
    for at, (new, old) in enumerate(zip(now, before, strict=True)):
        if new.dtype != old.dtype and new.is_floating_point() and old.is_floating_point():
            old = old.to(new.dtype)
        if new.shape != old.shape or new.dtype != old.dtype:
            places.append(at)
        elif not new.is_cpu:
            group = at if new.numel() > _MOST_TO_JOIN else (new.device, new.dtype)
            away[group][at] = new.detach(), moved_like(old, new)
        elif not _have_same_bytes(new, old if old.is_cpu else old.cpu()):
            places.append(at)
    answers = [unequal(*map(_flat, zip(*it.values(), strict=True))).any() for it in away.values()]
    for device in {it.device for it in answers}:
        _sleep_until_done(device)
    for has_change, pairs in zip(answers, away.values(), strict=True):
        if has_change:
            places += (at for at, pair in pairs.items() if unequal(*pair).any())
    return places


def unequal(one: Tensor, other: Tensor) -> Tensor:
    """For each element. A NaN equals a NaN here."""
    return (one != other) & ~(one.isnan() & other.isnan())


def _moved(tensors: Sequence[Tensor], kinds: dict[int, Kind]) -> list[Tensor]:
    """Those that `kinds` names. All that go the same way cross as one."""
    results, ways = list(tensors), defaultdict(list)
    for at, kind in kinds.items():
        ways[tensors[at].device, kind].append(at)
    for (_, kind), places in ways.items():
        parts = [tensors[at] for at in places]
        flat = _crossed(parts, *kind)
        for at, part in zip(places, _unflat(flat, parts), strict=True):
            # Through .data, autograd lets each part be changed in place without minding the others.
            results[at] = (part if part.numel() else part.view(tensors[at].shape)).data
    return results


def _crossed(parts: Sequence[Tensor], device: torch.device, dtype: torch.dtype) -> Tensor:
    first, size = parts[0], sum(map(Tensor.numel, parts))
    if not (first.is_cuda or device.type == "cuda") or size * first.itemsize not in _PINNED:
        flat: Tensor = _flat(parts)
        return flat.to(device, dtype, non_blocking=first.is_cpu)
    pinned = torch.empty(size, dtype=first.dtype, device=_HOST, pin_memory=True)
    if first.is_cpu:
        torch.cat([it.reshape(-1) for it in parts], out=pinned)
        return pinned.to(device, non_blocking=True).to(dtype)
    pinned.copy_(_flat(parts).detach(), non_blocking=True)
    _sleep_until_done(first.device)
    return pinned


def _sleep_until_done(device: torch.device) -> None:
    """PyTorch's own waits spin, on a core that the library's threads could use."""
    if device.type == "cuda":
        done = torch.cuda.Event(blocking=True)  # type: ignore[no-untyped-call]
        torch.cuda.current_stream(device).record_event(done).synchronize()


def _have_same_bytes(one: Tensor, other: Tensor) -> bool:
    if not (one.is_contiguous() and other.is_contiguous()):
        one, other = one.detach().contiguous(), other.detach().contiguous()
    first, second = _address_of(one), _address_of(other)
    return not one.nbytes or first == second or not _memcmp(first, second, one.nbytes)


def _address_of(tensor: Tensor) -> int:
    """data_ptr() would count as a write."""
    return int(torch._C._data_address(tensor) + tensor.storage_offset() * tensor.itemsize)  # type: ignore[attr-defined]
