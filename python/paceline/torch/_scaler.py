"""Keeps a script's GradScaler where DDP's would be, which sees every rank's overflows."""

import gc
import inspect
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler

import paceline
from paceline import _loss_scale
from paceline._errors import Unavailable
from paceline._loss_scale import LossScale


class FleetOverflowed(Exception):
    """Leaves step() past its hooks, which DDP would not call."""


class Scaler:
    """In lockstep, the job skips a step for all workers under a scaler, and keeps their scale."""

    def __init__(self) -> None:
        self._scaler: Callable[[], Any] = lambda: None
        self._has_searched = False
        self._declared: LossScale | None = None  # For the step in hand.
        self._heard: int | None = None  # The latest clock whose outcome the scaler has.
        self._before_feint: tuple[GradScaler, dict[str, Any]] | None = None

    def begin_step(self, step: paceline.Step, has_gradient: Callable[[], bool]) -> None:
        """A worker that is new, or has missed a clock, goes on from the others' scale."""
        if self._before_feint is not None:
            self._before_feint[0].load_state_dict(self._before_feint[1])
            self._before_feint = None
        fleet = _loss_scale.before(step) if step.bound == 0 else None
        if fleet is None or fleet.clock == self._heard:
            return
        if not self._has_searched:
            self._has_searched = True
            if (unused := _only_unused_scaler()) is not None:
                self._scaler = weakref.ref(unused)
        if (scaler := self._scaler()) is not None and not has_gradient():
            _go_on_from(fleet, scaler)
            self._heard = fleet.clock

    def before_push(self, step: paceline.Step, optimizer: torch.optim.Optimizer) -> bool:
        """Returns whether the step is one of those that are skipped together."""
        self._declared = None
        if not hasattr(optimizer, "found_inf") or (scaler := _stepping_scaler()) is None:
            return False
        self._scaler, self._has_searched = weakref.ref(scaler), True
        if step.bound == 0:
            own = scaler.get_scale(), scaler._get_growth_tracker(), bool(optimizer.found_inf)
            self._declared = LossScale(*own, step.clock)
            _loss_scale.declare(step, self._declared)
        return self._declared is not None

    def after_push(
        self, ticket: paceline.Ticket, optimizer: Any, is_alone: bool, timeout: float | None
    ) -> bool:
        """Returns whether only others have overflowed, which the scaler then knows too."""
        if (own := self._declared) is None:
            return False
        fleet = own if is_alone else None
        with suppress(Unavailable):  # The loop's next wait says so, and can be tried again.
            fleet = fleet or _loss_scale.after(ticket, timeout)
        if fleet is None:
            return False
        if (fleet.scale, fleet.good_steps) == (own.scale, own.good_steps):
            self._heard = fleet.clock
        if fleet.overflowed and not own.overflowed:
            _mark_overflow(self._scaler(), optimizer)
        return fleet.overflowed and not own.overflowed

    def feign_overflow(self, optimizer: torch.optim.Optimizer) -> bool:
        """Until the next step begins. False if no GradScaler is calling step()."""
        if not hasattr(optimizer, "found_inf") or (scaler := _stepping_scaler()) is None:
            return False
        self._before_feint = scaler, scaler.state_dict()
        _mark_overflow(scaler, optimizer)
        return True


@contextmanager
def unscaled_after_error(optimizer: torch.optim.Optimizer) -> Iterator[None]:
    """A GradScaler then leaves its attributes, and would multiply its next scale into them."""
    try:
        yield
    except BaseException:
        for name in ("found_inf", "grad_scale"):
            vars(optimizer).pop(name, None)
        raise


def _mark_overflow(scaler: GradScaler, optimizer: torch.optim.Optimizer) -> None:
    for found in scaler._found_inf_per_device(optimizer).values():
        found.fill_(1)


def _stepping_scaler() -> Any:
    """An optimizer is never told which GradScaler calls it."""
    frame = inspect.currentframe()
    while frame is not None:
        is_its_code = frame.f_code.co_filename == GradScaler.step.__code__.co_filename
        if is_its_code and isinstance(scaler := frame.f_locals.get("self"), GradScaler):
            return scaler
        frame = frame.f_back
    return None


def _only_unused_scaler() -> GradScaler | None:
    gc.collect()
    scalers = [it for it in gc.get_objects() if issubclass(type(it), GradScaler)]
    enabled = [it for it in scalers if vars(it).get("_enabled")]
    return enabled[0] if len(enabled) == 1 and enabled[0]._scale is None else None


def _go_on_from(fleet: LossScale, scaler: GradScaler) -> None:
    """As the others' update() has."""
    scale = torch.tensor(fleet.scale, dtype=torch.float32, device="cpu")
    good_steps = scale.new_tensor(fleet.good_steps, dtype=torch.int32)
    factors = scaler.get_growth_factor(), scaler.get_backoff_factor(), scaler.get_growth_interval()
    torch._amp_update_scale_(scale, good_steps, scale.new_tensor(fleet.overflowed), *factors)
    state = {"scale": scale.item(), "_growth_tracker": good_steps.item()}
    scaler.load_state_dict(scaler.state_dict() | state)
