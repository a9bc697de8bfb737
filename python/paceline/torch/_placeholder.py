"""Shows whether a script clears the gradients that the loop has cleared for it."""

from typing import Any

import torch
from torch import Tensor

from paceline.torch._clipping import unwatched
from paceline.torch._intercept import own_hook, unintercepted


class Placeholder:
    """One parameter's .grad, since most ways of clearing do nothing where that is None.

    It is made of negative zeros. They add nothing, and tell even a clearing through .data.
    """

    def __init__(self) -> None:
        self._parameter: Tensor | None = None
        self._zeros = torch.empty(0)
        self._hook: Any = None
        self._was_reached = self._was_uncleared = False

    def put_in(self, parameter: Tensor, gradient: Tensor) -> None:
        self.remove()
        with unintercepted(), torch.inference_mode(False):
            parameter.grad = self._zeros = torch.full_like(gradient, -0.0, requires_grad=False)
            self._hook = parameter.register_hook(self._before_adding)  # type: ignore[no-untyped-call]
        self._parameter = parameter

    def remove(self) -> None:
        if self._parameter is None:
            return
        with unintercepted():
            if self.is_empty(self._parameter.grad):
                self._parameter.grad = None
        self._hook.remove()
        self._parameter, self._zeros = None, torch.empty(0)
        self._was_reached = self._was_uncleared = False

    def is_empty(self, gradient: Tensor | None) -> bool:
        """Whether that is the placeholder, with no gradient in it."""
        return gradient is self._zeros and not (self._was_reached or unwatched(self._zeros).any())

    def was_added_to(self) -> bool:
        """By a backward pass, and with no clearing before or since."""
        if self._parameter is None or not self._was_uncleared:
            return False
        with unintercepted():
            return self._parameter.grad is self._zeros and bool(unwatched(self._zeros).any())

    @own_hook
    def _before_adding(self, _: Tensor) -> None:
        self._was_reached = True
        if not (zeros := unwatched(self._zeros)).any():
            self._was_uncleared = not zeros._version and bool(zeros.signbit().all())
