"""The scale of a step's loss, which workers in lockstep share."""

import ctypes
from typing import NamedTuple

from paceline import _native
from paceline._step import Step


class LossScale(NamedTuple):
    """As in include/paceline/paceline.h."""

    scale: float
    good_steps: int
    overflowed: bool
    clock: int = 0


def declare(step: Step, own: LossScale) -> None:
    _native.call("step_set_loss_scale", step._handle.pointer, ctypes.byref(_native.LossScale(*own)))


def before(step: Step) -> LossScale | None:
    """The job's latest that is finite, if any is."""
    found, it = ctypes.c_bool(), _native.LossScale()
    places = ctypes.byref(found), ctypes.byref(it)
    _native.call("step_fleet_loss_scale", step._handle.pointer, *places)
    return LossScale(it.scale, it.good_steps, it.overflowed, it.clock) if found else None
