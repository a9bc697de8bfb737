"""Counts a step's examples, and keeps .grad the mean over them."""

import math
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument


class _Loss(NamedTuple):
    value: Tensor
    factor: Tensor | None  # What it was last multiplied by, as GradScaler does.
    examples: int


class Tally:
    """Gradients of whole batches add up, as in PyTorch. Those of a batch's parts are averaged."""

    def __init__(self, gradients: Callable[[], list[Tensor]], averages: bool) -> None:
        self._gradients, self._averages = gradients, averages
        self._batch: Any = None
        self.clear()

    def clear(self) -> None:
        self.examples = 0
        self.counted = False  # backward() was used, though perhaps with no examples.
        self._losses: list[_Loss] = []
        self._averaged = 0  # The examples of this batch's parts.
        self._counts: list[int] = []  # Those of each call for the batch or micro-batch in hand.
        self._left: list[tuple[int, int]] = []  # The gradients, as the last call left them.

    def has_gradients(self) -> bool:
        return bool(self._gradients())

    def begin_batch(self, batch: Any, is_part: bool = False) -> None:
        self._batch, self._counts = batch, []
        if not is_part:
            self._averaged = 0

    def backward(
        self, loss: Tensor, examples: int, new_examples: bool | None, **options: Any
    ) -> None:
        gradients = self._gradients()
        if not gradients:  # As after the model's own zero_grad().
            self.clear()
        self.counted = True
        if not examples:
            return
        if not self._counts:
            new_examples = True
        elif new_examples is None:
            new_examples = not self._averages or self._are_new(examples)
        if new_examples:
            if self._averages and self._averaged:
                self._make_capacity(gradients, examples)
            self.examples += examples
            self._averaged += examples
            self._counts.append(examples)
        weight = self._counts[-1] if self._averages else 1
        self._losses.append(_Loss(loss.detach(), _last_factor(loss), weight))
        share = self._counts[-1] / self._averaged if self._averages else 1
        torch.autograd.backward(loss if share == 1 else loss * share, **options)
        self._left = _stamps(self._gradients())

    def mean_loss(self, scaled: bool) -> float | None:
        total = sum(
            (value / factor if scaled and factor is not None else value).item() * examples
            for value, factor, examples in self._losses
        )
        return total / self.examples if self.examples and math.isfinite(total) else None

    def _are_new(self, examples: int) -> bool:
        size, counted = _size_of(self._batch), sum(self._counts)
        if size is not None and counted + examples <= size:
            return True
        if size == counted and isinstance(self._batch, Tensor | np.ndarray):
            return False
        if size != counted and examples != self._counts[-1]:
            return True
        raise InvalidArgument(
            "backward() was called twice for one batch. For a second loss on the same examples, "
            "add the losses or pass new_examples=False. For a further part of the batch, pass "
            "new_examples=True"
        )

    def _make_capacity(self, gradients: list[Tensor], examples: int) -> None:
        if self.examples != self._averaged or _stamps(gradients) != self._left:
            raise InvalidArgument(
                "the parts of a batch are averaged, so the gradient must hold nothing else. Give "
                "every loss to optimizer.backward(), clip after the last, and step() once a batch"
            )
        for gradient in gradients:
            gradient.mul_(self._averaged / (self._averaged + examples))


def _stamps(tensors: list[Tensor]) -> list[tuple[int, int]]:
    return [(id(each), each._version) for each in tensors]


def _last_factor(loss: Tensor) -> Tensor | None:
    if loss.grad_fn is None or loss.grad_fn.name() != "MulBackward0":
        return None
    factor: Tensor | None = loss.grad_fn._saved_other  # type: ignore[attr-defined]
    return None if factor is None else factor.detach()


def _size_of(batch: Any) -> int | None:
    """The rows of its first array."""
    if isinstance(batch, Tensor | np.ndarray):
        return len(batch) if batch.ndim else None
    members = list(batch.values()) if isinstance(batch, Mapping) else batch
    if not isinstance(members, tuple | list):
        return None
    return next((size for size in map(_size_of, members) if size is not None), None)
