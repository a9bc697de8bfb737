"""Keeps a script's GradScaler where DDP's would be, which sees every rank's overflows."""

import math
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.amp.grad_scaler import GradScaler

import paceline
from paceline import _loss_scale
from paceline._errors import InvalidArgument
from paceline._loss_scale import LossScale
from paceline.torch.loop.gradients import Gradients
from paceline.torch.loop.overriding import original_class, override

# The job keeps the least scale of a clock, so this one never takes the place of a scaler's.
_NO_SCALE = math.inf


def enabled(scaler: GradScaler | None) -> GradScaler | None:
    if scaler is not None and not isinstance(scaler, GradScaler):
        raise InvalidArgument(f"scaler= takes a GradScaler, not a {type(scaler).__name__}")
    return scaler if scaler is not None and scaler.is_enabled() else None


class Scaler:
    """Says with each step in lockstep whether all must skip it, so it serves with no scaler too.

    The scale moves once a step, whenever the script calls update(). A restart begins at its run's,
    and in lockstep it follows the fleet's.
    """

    def __init__(
        self,
        scaler: GradScaler | None,
        optimizer: torch.optim.Optimizer,
        gradients: Gradients,
        first_clock: Callable[[object, int], float],
    ) -> None:
        self._first_clock = first_clock
        self._scaler, self._optimizer, self._gradients = scaler, optimizer, gradients
        self._own = LossScale(_NO_SCALE, 0, False)  # For the step in hand, or else the next.
        self._is_finite: bool | None = None  # What is in .grad, once that is unscaled.
        self._was_asked = self._has_found_inf = self._has_begun = False
        if scaler is not None:
            override(scaler, _unscale_grads_=lambda *arguments: self._asked(*arguments))

    @property
    def scale(self) -> float:
        return 1.0 if self._scaler is None else self._scaler.get_scale()

    def begin_loop(self) -> None:
        if self._scaler is not None:
            self._own = LossScale(self.scale, int(self._scaler._get_growth_tracker()), False)

    def begin_step(self, step: paceline.Step) -> None:
        has_begun, self._has_begun = self._has_begun, True
        if self._scaler is None or (has_begun and step.bound != 0):
            return
        since = 0 if has_begun else self._first_clock(self._scaler, step.clock)
        fleet = _loss_scale.before(step)
        if fleet is None or fleet.scale == _NO_SCALE:
            return
        is_own = fleet.clock >= since or (fleet.clock < 0 and since < step.clock)  # Or restored.
        # Below 1, it has met gradients that no scale cures, and the script may have been mended.
        if has_begun or (fleet.scale >= 1 and is_own):
            self._own = self._after(fleet)

    def reset(self) -> None:
        """Before a batch or a part of one, and after a loop."""
        self._is_finite, self._was_asked, self._has_found_inf = None, False, False
        if self._scaler is not None:
            state = {"scale": self._own.scale, "_growth_tracker": self._own.good_steps}
            self._scaler.load_state_dict(self._scaler.state_dict() | state)

    def require_right_caller(self, is_called_by_a_scaler: bool) -> None:
        if is_called_by_a_scaler and not self._was_asked:
            raise InvalidArgument(
                "the optimizer must know its GradScaler, so that an overflow skips the step for "
                "all workers. Make one scaler, and pass it as Optimizer(..., scaler=it)"
            )
        if self._scaler is not None and not is_called_by_a_scaler and self._gradients.has_any():
            raise InvalidArgument(
                "this optimizer has a GradScaler, so write scaler.scale(loss).backward() and "
                "scaler.step(optimizer)"
            )

    def unscale(self) -> bool:
        """Does so once for a gradient. Returns whether it is finite, or True with no scaler."""
        if self._is_finite is None:
            if self._scaler is not None:
                self._gradients.unscale(self.scale)
            self._is_finite = not self._overflows()
            self._has_found_inf |= not self._is_finite
        return self._is_finite

    def has_overflowed(self) -> bool:
        """In the batch or part in hand, even if the script has cleared its gradient since."""
        return self._has_found_inf or self._overflows()

    def forget_gradient(self) -> None:
        self._is_finite = None

    def declare(self, step: paceline.Step, has_overflowed: bool, skips_all: bool) -> None:
        """A skip by the script's choice leaves the scale as it is."""
        own = self._own._replace(overflowed=has_overflowed)
        if step.bound == 0:
            by_choice = skips_all and not has_overflowed
            _loss_scale.declare(step, LossScale(_NO_SCALE, 0, True) if by_choice else own)
        elif self._scaler is not None:
            _loss_scale.declare(step, own)

    def note_push(self, has_overflowed: bool) -> None:
        if self._scaler is not None:
            self._own = self._after(self._own._replace(overflowed=has_overflowed))

    def _overflows(self) -> bool:
        return self._scaler is not None and not self._gradients.is_finite()

    def _after(self, step: LossScale) -> LossScale:
        """As GradScaler.update() has it."""
        assert self._scaler is not None
        if step.overflowed:
            return LossScale(step.scale * self._scaler.get_backoff_factor(), 0, False)
        if step.good_steps + 1 < self._scaler.get_growth_interval():
            return LossScale(step.scale, step.good_steps + 1, False)
        grown = step.scale * self._scaler.get_growth_factor()
        return LossScale(grown if grown < torch.finfo(torch.float32).max else step.scale, 0, False)

    def _asked(
        self, scaler: GradScaler, optimizer: Any, inverse: Tensor, found_inf: Tensor, *rest: Any
    ) -> Any:
        """By unscale_(), or else by step(). PyTorch's own would need whole gradients of tables."""
        if optimizer.param_groups is not self._optimizer.param_groups:
            original = original_class(scaler)._unscale_grads_
            return original(scaler, optimizer, inverse, found_inf, *rest)
        self._was_asked = True
        return {found_inf.device: found_inf.fill_(not self.unscale())}
