"""Shows whether a script clears the gradients that the loop has cleared for it."""

from typing import Any

import torch
from torch import Tensor

from paceline.torch._clipping import unwatched
from paceline.torch._intercept import own_hook, unintercepted


class Placeholder:
    """One parameter's .grad, since most ways of clearing do nothing where that is None.

    It holds the least positive number, so that any clearing shows, even one through .data.
    Where the script need not clear, it holds zeros.
    """

    def __init__(self) -> None:
        self._parameter: Tensor | None = None
        self._values, self._fill = torch.empty(0), 0.0
        self._hooks: list[Any] = []
        self._was_reached = self._was_untouched = self._was_uncleared = False

    def put_in(self, parameter: Any, gradient: Tensor, expects_clearing: bool) -> None:
        self.remove()
        with unintercepted(), torch.inference_mode(False):
            fill = self._fill = torch.finfo(gradient.dtype).tiny if expects_clearing else 0.0
            parameter.grad = self._values = torch.full_like(gradient, fill, requires_grad=False)
            self._hooks = [
                parameter.register_hook(self._before_adding),
                parameter.register_post_accumulate_grad_hook(self._after_adding),
            ]
        self._parameter = parameter

    def remove(self) -> None:
        if self._parameter is None:
            return
        with unintercepted():
            if self.is_empty(self._parameter.grad):
                self._parameter.grad = None
        while self._hooks:
            self._hooks.pop().remove()
        self._parameter, self._values = None, torch.empty(0)
        self._was_reached = self._was_untouched = self._was_uncleared = False

    def is_empty(self, gradient: Tensor | None) -> bool:
        """Whether that is the placeholder, with no gradient in it."""
        if gradient is not self._values or self._was_reached:
            return False
        return self._is_untouched() or self._is_zero()

    def was_added_to(self) -> bool:
        """By a backward pass, and with no clearing before or since."""
        return bool(self._fill) and self._was_uncleared and self.is_there() and not self._is_zero()

    def was_zeroed(self) -> bool:
        """In place, as by model.zero_grad(set_to_none=False)."""
        if not self.is_there():
            return False
        if not self._was_reached:
            return not self._is_untouched() and self._is_zero()
        return not self._was_uncleared or (bool(self._fill) and self._is_zero())

    def is_there(self) -> bool:
        with unintercepted():
            return self._parameter is not None and self._parameter.grad is self._values

    def _is_untouched(self) -> bool:
        values = unwatched(self._values)
        return not values._version and bool((values == self._fill).all())

    def _is_zero(self) -> bool:
        return not unwatched(self._values).any()

    @own_hook
    def _before_adding(self, _: Tensor) -> None:
        """autograd.grad calls it too, and then adds nothing."""
        self._was_untouched = self._is_untouched()
        self._was_uncleared &= not (self._fill and self._is_zero())

    @own_hook
    def _after_adding(self, _: Tensor) -> None:
        self._was_reached = True
        self._was_uncleared |= self._was_untouched
