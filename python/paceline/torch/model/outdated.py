"""Parameters and buffers that are brought up to date when they are next used.

In PyTorch, step() changes the parameters at once. Waiting for that here would keep a worker from
loading its next batch meanwhile, and most loops do not look at them before the next step.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor

from paceline.torch.tables.intercept import CASTS, METADATA, name_of, plain, uncompiled
from paceline.torch.tables.tripwire import arm, disarm

_NEEDING_NO_VALUES = METADATA | {"register_hook", "register_post_accumulate_grad_hook", "stride"}


class Outdated:
    """While it is set, any use of the tensors' values first calls `update`, which clears it."""

    def __init__(self, update: Callable[[], None]) -> None:
        self._update = update
        self._traps: dict[type, type[Tensor]] = {}
        self._trapped: dict[int, tuple[Tensor, type[Tensor]]] = {}  # With their own classes.
        self._is_set = False

    def __bool__(self) -> bool:
        return self._is_set

    def set(self, tensors: Sequence[Tensor]) -> bool:
        """True if it has taken any from another, as for a part that two served models share."""
        self._is_set, is_shared = True, False
        new = {id(it): it for it in tensors if id(it) not in self._trapped}
        for key, tensor in new.items():
            kind = type(tensor)
            if (other := getattr(kind, "_outdated", None)) is not None:
                (_, kind), is_shared = other._trapped.pop(key), True
            if kind not in self._traps:
                self._traps[kind] = self._trap(kind)
            self._trapped[key] = tensor, kind
            tensor.__class__ = self._traps[kind]
        if new:
            arm(new.values())
        return is_shared

    def clear(self) -> None:
        if self._trapped:
            disarm(it for it, _ in self._trapped.values())
        for tensor, kind in self._trapped.values():
            tensor.__class__ = kind
        self._trapped, self._is_set = {}, False

    def _trap(self, kind: type[Tensor]) -> type[Tensor]:
        @uncompiled
        def intercept(trap: type, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
            if _needs_values(function, args, kwargs or {}):
                self._update()
                if not self._is_set:
                    return function(*args, **kwargs or {})
            with plain():
                return function(*args, **kwargs or {})

        def after_update(method: str) -> Callable[..., Any]:
            def call(tensor: Tensor, *arguments: Any) -> Any:
                self._update()
                return getattr(kind, method)(tensor, *arguments)

            return call

        # These two would make a tensor of the trap's class.
        copying = {method: after_update(method) for method in ("__deepcopy__", "__reduce_ex__")}
        uses = {"__torch_function__": classmethod(intercept), "_tripped": lambda _: self._update()}
        return type(kind.__name__, (kind,), {**uses, **copying, "_outdated": self})


def _needs_values(function: Any, args: Any, kwargs: Any) -> bool:
    """model.to() casts each weight and assigns the result, which may change nothing."""
    name = name_of(function)
    if name in CASTS and args:
        with plain():
            empty = torch.empty(0, dtype=args[0].dtype, device=args[0].device)
            return "memory_format" in kwargs or function(empty, *args[1:], **kwargs) is not empty
    is_own_data = name == "data" and len(args) == 2 and args[0] is args[1]
    return name not in _NEEDING_NO_VALUES and not is_own_data


def have_aliases(tensors: Sequence[Tensor]) -> bool:
    """Whether other tensors may show their values, with no use of them that could be caught.

    A wrong yes only makes the caller read the same values sooner.
    """
    with plain():
        memories = [each.untyped_storage() for each in tensors]
    # The tensor and `memories` are two users. cuDNN packs many weights in one memory.
    owners = Counter(each._cdata for each in memories)
    return any(torch._C._storage_Use_Count(it) > count + 1 for it, count in owners.items())
