"""What the tensor subclasses have in common."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any, TypeVar, cast

import torch
from torch import Tensor
from torch.fx.experimental.proxy_tensor import get_proxy_mode

from paceline._errors import Error

Function = TypeVar("Function", bound=Callable[..., Any])

# These say nothing of a tensor's values.
METADATA = frozenset(
    {"__len__", "dim", "ndim", "nelement", "numel", "shape", "size"}
    | {"device", "dtype", "element_size", "get_device", "itemsize", "layout", "names", "nbytes"}
    | {"is_complex", "is_contiguous", "is_cpu", "is_cuda", "is_floating_point", "is_meta"}
    | {"is_mkldnn", "is_nested", "is_quantized", "is_sparse", "is_sparse_csr"}
    | {"_backward_hooks", "_grad", "_post_accumulate_grad_hooks", "grad", "grad_dtype", "grad_fn"}
    | {"is_leaf", "requires_grad", "requires_grad_", "retains_grad"}
    | {"__hash__", "_base", "_has_compatible_shallow_copy_type", "_is_view", "_version"}
)
CASTS = frozenset({"bfloat16", "cpu", "cuda", "double", "float", "half", "to"})
TRACING_ADVICE = (
    "Write paceline.export(path), fill a fresh model with paceline.torch.load, and trace or export "
    "that one"
)


def name_of(function: Any) -> str:
    """The name of a function that __torch_function__ got, or of the attribute that it accesses."""
    name: str = function.__name__
    return function.__self__.__name__ if name in ("__get__", "__set__", "__delete__") else name


def plain() -> AbstractContextManager[None]:
    """In this context, subclasses act as the plain tensors that they are made of."""
    return torch._C.DisableTorchFunctionSubclass()


def outside_modes() -> AbstractContextManager[None]:
    """For tensors that are kept. Those of inference_mode() or of torch.func could not be used."""
    return _outside_inference() if torch.is_inference_mode_enabled() else outside_transforms()


@contextmanager
def _outside_inference() -> Iterator[None]:
    has_grad = torch.is_grad_enabled()
    with torch.inference_mode(False), torch.set_grad_enabled(has_grad), outside_transforms():
        yield


def outside_transforms() -> AbstractContextManager[None]:
    """Those of torch.func, in which no tensor has memory to read."""
    return cast(AbstractContextManager[None], torch._C._DisableFuncTorch())


def read_only(tensor: Tensor) -> Tensor:
    """A copy that PyTorch refuses to change in place, since such a change would be lost."""
    with torch.inference_mode():
        return tensor.clone()


def uncompiled(function: Function) -> Function:
    """Keeps torch.compile from tracing what talks to the servers."""
    return cast(Function, torch.compiler.disable(function))  # type: ignore[no-untyped-call]


def is_tracing() -> bool:
    """Under torch.compile, it is false again in an uncompiled function."""
    jit: Any = torch.jit
    return torch.compiler.is_compiling() or bool(jit.is_tracing())


def refuse_tracing() -> None:
    if is_tracing() or get_proxy_mode() is not None:
        raise Error(f"a trace would keep only the rows of its example. {TRACING_ADVICE}")


def substitute(value: Any, replace: Callable[[Tensor], Any]) -> Any:
    """A call's arguments, with each tensor replaced."""
    if isinstance(value, Tensor):
        return replace(value)
    if type(value) in (list, tuple):
        return type(value)(substitute(each, replace) for each in value)
    if type(value) is dict:
        return {key: substitute(each, replace) for key, each in value.items()}
    return value
