"""Catches the uses of a tensor that never call __torch_function__, as torch.tensor() does not.

They still go through PyTorch's dispatcher. So an armed tensor carries a dispatch key that PyTorch
keeps free for other libraries, and gives to no tensor of its own. No kernel is replaced, and an
operator comes here only if it is given such a tensor.

An armed tensor's class has `_tripped()`, which disarms it or raises.
"""

from collections.abc import Iterable
from contextlib import AbstractContextManager
from functools import cache
from typing import Any, cast

import torch
from torch import Tensor

from paceline.torch.tables.intercept import outside_modes, substitute, uncompiled

_C: Any = torch._C
_KEY = "DeferredInit"
_KEYS = _C.DispatchKeySet(_C._parse_dispatch_key(_KEY))
_DEVICES = "cpu", "cuda", "mps", "xpu"  # Elsewhere `tensor.data =` cannot change the keys.


def arm(tensors: Iterable[Tensor]) -> None:
    _change_keys(tensors, is_armed=True)


def disarm(tensors: Iterable[Tensor]) -> None:
    _change_keys(tensors, is_armed=False)


def untripped() -> AbstractContextManager[None]:
    """In this context, operators take armed tensors as they are."""
    return cast(AbstractContextManager[None], _C._ExcludeDispatchKeyGuard(_KEYS))


def _change_keys(tensors: Iterable[Tensor], is_armed: bool) -> None:
    """`tensor.data = other` takes the keys of the other, and leaves autograd's state alone."""
    with _C.DisableTorchFunction(), untripped(), outside_modes():
        for tensor in tensors:
            blanks = _blanks(tensor.device, tensor.dtype)
            # One that is sparse, say, or was made in inference mode, has keys that must stay.
            if blanks and _C._dispatch_keys(tensor) == _C._dispatch_keys(blanks[not is_armed]):
                other: Any = blanks[is_armed].data
                tensor.data = other.set_(tensor.data)


class _Keyed(Tensor):
    """Only a subclass with this method can be given further keys."""

    @classmethod
    def __torch_dispatch__(cls, *_: Any) -> Any:
        return NotImplemented


@cache
def _blanks(device: torch.device, dtype: torch.dtype) -> dict[bool, Tensor]:
    """Empty tensors, with the key and without."""
    if device.type not in _DEVICES:
        return {}
    _library()
    blanks = {it: torch.empty(0, device=device, dtype=dtype) for it in (False, True)}
    blanks[True].data = Tensor._make_wrapper_subclass(
        _Keyed, (0,), device=device, dtype=dtype, _extra_dispatch_keys=_KEYS
    )
    return blanks


@cache
def _library() -> Any:
    """The key has its meaning for as long as the result lasts."""
    library: Any = torch.library.Library("_", "IMPL")  # type: ignore[no-untyped-call]
    library.fallback(_on_use, _KEY)
    return library


@uncompiled
def _on_use(operator: Any, *args: Any, **kwargs: Any) -> Any:
    # The adapter's own calls, and a backward pass, are meant for what the tensor holds.
    if _C._is_torch_function_enabled() and _C._current_graph_task_id() == -1:
        substitute((args, kwargs), _trip)
    with _C.DisableTorchFunction(), untripped():
        return operator(*args, **kwargs)


def _trip(tensor: Tensor) -> None:
    if tripped := getattr(tensor, "_tripped", None):
        with outside_modes():
            tripped()
