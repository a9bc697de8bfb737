"""Catches the uses of a tensor that never call __torch_function__, as torch.tensor() does not.

They still go through PyTorch's dispatcher. The one key there that can be switched on and off for an
existing tensor is that of a lazy negation, so a tensor whose values are elsewhere carries that.
Operators either have a kernel for the key, or first clone such a tensor, and clone has one.
Those kernels are replaced here. For a tensor that really is negated they only pass the call on.

An armed tensor's class has `_values_when_tripped(operator)`, which gives the tensor to use.
"""

import warnings
import weakref
from functools import cache, partial
from typing import Any

import torch
from torch import Tensor

from paceline.torch._intercept import substitute, uncompiled

_C: Any = torch._C
_AFTER = _C._dispatch_keyset_full_after(_C.DispatchKey.Negative)
# The compiler needs a result of detach that no Python code has had, so that kernel stays.
# Its result carries the key too, and is known by its storage, which lists the armed tensors.
_KEPT, _ARMED = "aten::detach", "_paceline_armed"


def arm(tensor: Tensor) -> None:
    _library()
    with _C.DisableTorchFunction():
        vars(tensor.untyped_storage()).setdefault(_ARMED, {})[id(tensor)] = weakref.ref(tensor)
    _C._set_neg(tensor, True)


def disarm(tensor: Tensor) -> None:
    _C._set_neg(tensor, False)
    with _C.DisableTorchFunction():
        vars(tensor.untyped_storage()).get(_ARMED, {}).pop(id(tensor), None)


@cache
def _library() -> Any:
    library: Any = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]
    names = [it for it in _C._dispatch_get_all_op_names() if it.startswith("aten::")]
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # That they replace others.
        for name in names:
            if name != _KEPT and _C._dispatch_has_kernel_for_dispatch_key(name, "Negative"):
                packet, _, overload = name.removeprefix("aten::").partition(".")
                operator = getattr(getattr(torch.ops.aten, packet), overload or "default")
                library.impl(operator, partial(_kernel, operator), "Negative", with_keyset=True)
    for key in "AutogradCPU", "AutogradCUDA", "AutogradMPS", "AutogradXPU":
        library.impl("_has_compatible_shallow_copy_type", _before_sharing, key)
    return library


def _wants_values() -> bool:
    """The adapter's own calls, and a backward pass, are meant for what the tensor holds."""
    return bool(_C._is_torch_function_enabled() and _C._current_graph_task_id() == -1)


@uncompiled
def _before_sharing(tensor: Tensor, source: Tensor) -> Any:
    """`tensor.data = source` would copy the key. It calls only this operator, above that key."""
    if _wants_values() and hasattr(type(source), "_values_when_tripped"):
        _values_of(source, "data")
    with _C.DisableTorchFunction():
        return torch.ops.aten._has_compatible_shallow_copy_type.default.decompose(tensor, source)


@uncompiled
def _kernel(operator: Any, keys: Any, *args: Any, **kwargs: Any) -> Any:
    wants_values, lowered = _wants_values(), []

    def prepare(tensor: Tensor) -> Tensor:
        if (owner := _owner_of(tensor)) is None:
            return tensor
        name = "detach" if owner is not tensor else operator.overloadpacket.__name__
        values = _values_of(owner, name) if wants_values else owner
        if _owner_of(values) is None:
            return values
        _C._set_neg(tensor, False)
        lowered.append((tensor, owner))
        return tensor

    try:
        args, kwargs = substitute((args, kwargs), prepare)
        with _C.DisableTorchFunction():
            return operator.redispatch(keys & _AFTER, *args, **kwargs)
    finally:
        for tensor, owner in lowered:
            _C._set_neg(tensor, hasattr(type(owner), "_values_when_tripped"))


def _values_of(owner: Any, operator: str) -> Any:
    has_grad = torch.is_grad_enabled()
    with torch.inference_mode(False), torch.set_grad_enabled(has_grad):
        return owner._values_when_tripped(operator)


def _owner_of(tensor: Tensor) -> Tensor | None:
    """The armed tensor that it is, or was detached from. It loses a key that has outlived that."""
    with _C.DisableTorchFunction():
        if not tensor.is_neg():
            return None
        if hasattr(type(tensor), "_values_when_tripped"):
            return tensor
        if _C._functorch.is_functorch_wrapped_tensor(tensor) or not _C._has_storage(tensor):
            return None
        if (armed := vars(tensor.untyped_storage()).get(_ARMED)) is None:
            return None
        for reference in list(armed.values()):
            if (owner := reference()) is not None and _place_of(owner) == _place_of(tensor):
                return owner  # type: ignore[no-any-return]
    _C._set_neg(tensor, False)
    return None


def _place_of(tensor: Tensor) -> object:
    return tensor.storage_offset(), tensor.shape, tensor.stride()
