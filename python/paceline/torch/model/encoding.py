"""What a state_dict() may hold, as bytes. Reading them runs no code, since servers read them too.

A tensor is a line such as `I64 2 3`, with safetensors' name for its type, and then its memory.
All else is as torch.save writes it.
"""

import io
import pickle
import threading
from typing import Any

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch.tables.devices import on_host

_TYPES = {
    "BOOL": torch.bool,
    "BF16": torch.bfloat16,
    **{f"F{bits}": getattr(torch, f"float{bits}") for bits in (16, 32, 64)},
    **{f"I{bits}": getattr(torch, f"int{bits}") for bits in (8, 16, 32, 64)},
    **{f"U{bits}": getattr(torch, f"uint{bits}") for bits in (8, 16, 32, 64)},
}
TYPE_NAMES = {dtype: name for name, dtype in _TYPES.items()}
_ARCHIVE = b"PK"
_NUMPY: list[Any] = [
    np.ndarray,
    np.dtype,
    np.zeros(0).__reduce__()[0],
    np.float64().__reduce__()[0],
    *{type(np.dtype(code)) for code in "?bhilqBHILQefdFDSU"},
]
_allowing = threading.Lock()  # PyTorch has one list of allowed classes for all threads.


def encode(value: Any) -> bytes:
    if isinstance(value, Tensor) and value.layout == torch.strided and value.dtype in TYPE_NAMES:
        line = " ".join([TYPE_NAMES[value.dtype], *map(str, value.shape)])
        copy = on_host([value.detach()])[0].clone()  # NumPy's view would forbid a later resize_().
        words = copy.view(torch.int16) if copy.dtype == torch.bfloat16 else copy
        return f"{line}\n".encode() + words.numpy().tobytes()
    file = io.BytesIO()
    torch.save(value, file)
    return file.getvalue()


def require_readable(name: str, data: bytes) -> None:
    try:
        if data.startswith(_ARCHIVE):
            decode(data)
    except InvalidArgument as error:
        raise InvalidArgument(f"{name}: {error}") from error


def decode(data: bytes, device: torch.device | str = "cpu") -> Any:
    if not data.startswith(_ARCHIVE):
        end = data.index(b"\n")
        kind, *sides = data[:end].decode().split()
        value = torch.empty(list(map(int, sides)), dtype=_TYPES[kind], device="cpu")
        value.view(-1).view(torch.uint8).numpy()[:] = np.frombuffer(data, np.uint8, offset=end + 1)
        return value.to(device, copy=True)
    with _allowing:
        allowed = torch.serialization.get_safe_globals()
        with torch.serialization.safe_globals([it for it in _NUMPY if it not in allowed]):
            try:
                return torch.load(io.BytesIO(data), device, weights_only=True)
            except pickle.UnpicklingError as error:
                raise InvalidArgument(
                    "a job keeps only what torch.load(weights_only=True) reads. Use tensors, "
                    "numbers, strings and plain containers, or allow your class in each process "
                    "with torch.serialization.add_safe_globals"
                ) from error
