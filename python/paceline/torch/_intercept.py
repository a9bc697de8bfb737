"""What the tensor subclasses and the hooks have in common."""

import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from types import FrameType
from typing import Any, TypeVar, cast

import torch
from torch import Tensor

from paceline._errors import Error

Function = TypeVar("Function", bound=Callable[..., Any])

# These say nothing of a tensor's values.
_METADATA = frozenset(
    {
        "__hash__",
        "_backward_hooks",
        "_base",
        "_grad",
        "_has_compatible_shallow_copy_type",
        "_is_view",
        "_version",
        "device",
        "dtype",
        "element_size",
        "get_device",
        "grad",
        "grad_dtype",
        "grad_fn",
        "is_complex",
        "is_contiguous",
        "is_cpu",
        "is_cuda",
        "is_floating_point",
        "is_leaf",
        "is_meta",
        "is_mkldnn",
        "is_nested",
        "is_quantized",
        "is_sparse",
        "layout",
        "requires_grad",
        "requires_grad_",
        "retains_grad",
    }
)
SHAPE_QUERIES = frozenset({"__len__", "dim", "ndim", "nelement", "numel", "shape", "size"})


def name_of(function: Any) -> str:
    """The name of a function that __torch_function__ got, or of the attribute that it accesses."""
    name: str = function.__name__
    return function.__self__.__name__ if name in ("__get__", "__set__", "__delete__") else name


def is_metadata(name: str) -> bool:
    return name in _METADATA


def unintercepted() -> AbstractContextManager[None]:
    """In this context, subclasses act as the plain tensors that they are made of."""
    return torch._C.DisableTorchFunctionSubclass()


@contextmanager
def outside_modes() -> Iterator[None]:
    """For tensors that are kept. Those of inference_mode() or of torch.func could not be used."""
    has_grad = torch.is_grad_enabled()
    with (
        torch.inference_mode(False),
        torch.set_grad_enabled(has_grad),
        outside_transforms(),
    ):
        yield


def outside_transforms() -> AbstractContextManager[None]:
    """Those of torch.func, in which no tensor has memory to read."""
    return cast(AbstractContextManager[None], torch._C._DisableFuncTorch())


def call_of(function: Any) -> FrameType | None:
    """The innermost that is under way."""
    frame: FrameType | None = sys._getframe()
    while frame is not None and frame.f_code is not function.__code__:
        frame = frame.f_back
    return frame


def is_being_wrapped(parameter: Tensor) -> bool:
    """nn.Parameter(parameter) wants detach() to keep the class of what it took for a subclass."""
    frame = call_of(torch.nn.Parameter.__new__)
    return frame is not None and frame.f_locals.get("data") is parameter


def uncompiled(function: Function) -> Function:
    """Keeps torch.compile from tracing what talks to the servers."""
    return cast(Function, torch.compiler.disable(function))  # type: ignore[no-untyped-call]


def own_hook(function: Function) -> Function:
    """A gradient hook of the adapter's, which a table can do without."""
    hook = uncompiled(function)
    vars(hook)["is_own_hook"] = True
    return hook


def gradient_hooks_of(weight: Tensor) -> list[Any]:
    """Those that the script has registered."""
    kinds = weight._backward_hooks or {}, weight._post_accumulate_grad_hooks or {}
    return [it for hooks in kinds for it in hooks.values() if not hasattr(it, "is_own_hook")]


def is_tracing() -> bool:
    """Under torch.compile, it is false again in an uncompiled function."""
    jit: Any = torch.jit
    return torch.compiler.is_compiling() or bool(jit.is_tracing())


def refuse_tracing() -> None:
    if is_tracing():
        raise Error(
            "a trace would keep only the rows of its example. Write paceline.export(path), fill a "
            "fresh model with paceline.torch.load, and trace or export that one"
        )


def substitute(value: Any, replace: Callable[[Tensor], Any]) -> Any:
    """A call's arguments, with each tensor replaced."""
    if isinstance(value, Tensor):
        return replace(value)
    if type(value) in (list, tuple):
        return type(value)(substitute(each, replace) for each in value)
    if type(value) is dict:
        return {key: substitute(each, replace) for key, each in value.items()}
    return value


class Hook:
    """A module's hook that does nothing in a copy of the module, which is not connected."""

    def __init__(self, action: Callable[..., object] | None = None) -> None:
        self._action = action

    @uncompiled
    def __call__(self, *arguments: object) -> None:
        if self._action is not None:
            self._action(*arguments)

    def __reduce__(self) -> tuple[Any, ...]:
        return Hook, ()
