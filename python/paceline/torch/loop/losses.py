"""Sees the loss of a plain `loss.backward()`, which is only for `status` and the dashboard.

PyTorch tells no hook where a backward pass began, so this reads the arguments of the call that is
under way. Replacing Tensor.backward would change the script's PyTorch, and this changes nothing.
"""

import sys
import threading
import weakref
from types import FrameType

import torch
from torch import Tensor


class Losses:
    """Those whose gradients are in .grad."""

    _latest: "weakref.ref[Tensor]"

    def __init__(self) -> None:
        self._backward_pass = -1
        self.clear()

    def clear(self) -> None:
        self.values: list[Tensor] = []
        self._loops_thread = threading.get_ident()

    def note(self) -> None:
        """Called by a gradient's hook, which for a GPU runs in another thread than the loop."""
        if (backward_pass := torch._C._current_graph_task_id()) == self._backward_pass:
            return
        self._backward_pass = backward_pass
        is_here = threading.get_ident() == self._loops_thread
        frame = sys._getframe() if is_here else sys._current_frames().get(self._loops_thread)
        loss = _loss_above(frame)
        # Activation checkpointing may run several passes within one call.
        if loss is not None and not (self.values and self._latest() is loss):
            self._latest = weakref.ref(loss)
            self.values.append(loss.detach())


def _loss_above(frame: FrameType | None) -> Tensor | None:
    while frame is not None and frame.f_code is not Tensor.backward.__code__:
        frame = frame.f_back
    if frame is None or frame.f_locals.get("gradient") is not None:
        return None
    loss = frame.f_locals.get("self")
    return loss if isinstance(loss, Tensor) and loss.numel() == 1 else None
