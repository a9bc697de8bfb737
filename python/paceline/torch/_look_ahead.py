"""Tells a loop that fetches ahead of steps() from one that skips or only scores a batch."""

import sys
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch import nn

from paceline._errors import InvalidArgument
from paceline.torch._intercept import Hook

_MOST_BATCHES = 4  # That a step takes while nothing is done with any.


def refusal() -> InvalidArgument:
    return InvalidArgument(
        "the loop took a batch before it had made the gradient of the one before, which it kept. "
        "A step is saved or repeated with the batch that was taken last, so nothing may fetch "
        "ahead of steps(): fetch after step(), or inside steps(), or give Lightning's "
        "training_step a dataloader_iter. To skip a batch, call optimizer.zero_grad() before "
        "`continue`"
    )


class FirstBatch:
    """Of a loop. All three go past it without training, but only the first still has it then.

    It is given in a list, from which it is taken before is_kept() is asked.
    """

    def __init__(self, in_hand: list[Any]) -> None:
        self._members = _members_of(in_hand[0])
        self._references = self._counts()
        if self._members:
            self._references[0] -= 1
        self._recorded = recorded_by_autograd()
        self._was_called = False
        self.passed = 0  # Batches, unused.
        self._hooks: list[Any] = []

    def is_unused(self) -> bool:
        """Whether the script has yet to compute on any batch."""
        return not self._was_called and self._recorded == recorded_by_autograd()

    def is_kept(self) -> bool:
        return any(now > then for now, then in zip(self._counts(), self._references, strict=True))

    def go_past(self, model: nn.Module) -> bool:
        """Notes one more unused batch. False if that is enough to judge by."""
        self.watch_calls(model)
        self.passed += 1
        return self.passed < _MOST_BATCHES

    def watch_calls(self, model: nn.Module) -> None:
        """Autograd does not see a call under no_grad()."""
        if not self._hooks:
            hook = Hook(self._note_call)
            self._hooks = [each.register_forward_pre_hook(hook) for each in _modules_of(model)]

    def close(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def _note_call(self, *_: object) -> None:
        self._was_called = True

    def _counts(self) -> list[int]:
        return [sys.getrefcount(each) for each in self._members]


def recorded_by_autograd() -> int:
    return int(torch.autograd._get_sequence_nr())  # type: ignore[attr-defined]


def _modules_of(model: nn.Module) -> list[nn.Module]:
    """Those that take hooks."""
    return [it for it in model.modules() if not isinstance(it, torch.jit.ScriptModule)]


def _members_of(batch: Any) -> list[Any]:
    """The batch, and the containers and arrays in it. All of Python may share a number."""
    if isinstance(batch, int | float | str | bytes | None):
        return []
    inner = batch.values() if isinstance(batch, Mapping) else batch
    if not isinstance(batch, Mapping | list | tuple):
        return [batch]
    wanted = torch.Tensor, np.ndarray, Mapping, list, tuple
    return [batch, *(it for each in inner if isinstance(each, wanted) for it in _members_of(each))]
