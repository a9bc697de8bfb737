"""Moves many tensors between a device and the host in one copy, since each copy waits for it."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

Floats = NDArray[np.float32]


def to_host(tensors: Sequence[Tensor], factor: float = 1.0) -> list[Floats]:
    """Float32 copies, multiplied by `factor`."""
    arrays: dict[int, Floats] = {}
    for places in _by_kind(tensors).values():
        with torch.no_grad():
            flat = torch.cat([tensors[at].reshape(-1) for at in places]).to("cpu", torch.float32)
        joined, start = (flat if factor == 1 else flat.mul_(factor)).numpy(), 0
        for at in places:
            end = start + tensors[at].numel()
            arrays[at], start = joined[start:end].reshape(tensors[at].shape), end
    return [arrays[at] for at in range(len(tensors))]


def ids_to_host(ids: Sequence[Tensor]) -> list[Tensor]:
    if all(part.is_cpu for part in ids):
        return list(ids)
    device = next(part.device for part in ids if not part.is_cpu)
    flat = torch.cat([part.reshape(-1).to(device) for part in ids]).cpu()
    parts = flat.split([part.numel() for part in ids])
    return [part.view(like.shape) for part, like in zip(parts, ids, strict=True)]


def to_device(tensors: Sequence[Tensor], device: torch.device, dtype: torch.dtype) -> list[Tensor]:
    """Copies nothing if the host's tensors are wanted as they are."""
    if device.type == "cpu" or not tensors:
        return [each if each.dtype == dtype else each.to(dtype) for each in tensors]
    flat = torch.cat([each.reshape(-1) for each in tensors]).to(device, dtype, non_blocking=True)
    parts = flat.split([each.numel() for each in tensors])
    return [part.view(like.shape).detach() for part, like in zip(parts, tensors, strict=True)]


def shaped_like(arrays: Sequence[Floats], models: Sequence[Tensor]) -> list[Tensor]:
    """Each array with the shape, device and type of its model."""
    results: dict[int, Tensor] = {}
    for (device, dtype), places in _by_kind(models).items():
        tensors = [torch.from_numpy(arrays[at].reshape(models[at].shape)) for at in places]
        if not dtype.is_floating_point:
            tensors = [each.round() for each in tensors]
        results.update(zip(places, to_device(tensors, device, dtype), strict=True))
    return [results[at] for at in range(len(models))]


def differing(now: Sequence[Tensor], before: Sequence[Tensor]) -> list[int]:
    """The places of the tensors whose values have changed. A cast or a move is no change."""
    places: list[int] = []
    pending: dict[torch.device, dict[int, Tensor]] = defaultdict(dict)
    for at, (new, old) in enumerate(zip(now, before, strict=True)):
        if new.dtype != old.dtype or new.device != old.device:
            old = old.to(new)
        if new.is_cpu or new.shape != old.shape:
            if not torch.equal(new, old):
                places.append(at)
        else:
            pending[new.device][at] = (new != old).any()
    for answers in pending.values():
        changed = torch.stack(list(answers.values())).tolist()
        places += (at for at, is_changed in zip(answers, changed, strict=True) if is_changed)
    return places


def _by_kind(tensors: Sequence[Tensor]) -> dict[tuple[torch.device, torch.dtype], list[int]]:
    places = defaultdict(list)
    for at, tensor in enumerate(tensors):
        places[tensor.device, tensor.dtype].append(at)
    return places
