"""The scale of a step's loss, which workers in lockstep share."""

import ctypes
from typing import NamedTuple

from paceline import _convert, _native
from paceline._step import Step, Ticket


class LossScale(NamedTuple):
    """As in include/paceline/paceline.h."""

    scale: float
    good_steps: int
    overflowed: bool
    clock: int = 0


def declare(step: Step, own: LossScale) -> None:
    _native.call("step_set_loss_scale", step._handle.pointer, ctypes.byref(_native.LossScale(*own)))


def before(step: Step) -> LossScale | None:
    return _ask("step_fleet_loss_scale", step._handle.pointer)


def after(ticket: Ticket, timeout: float | None) -> LossScale | None:
    return _ask("ticket_fleet_loss_scale", ticket._handle.pointer, _convert.seconds(timeout))


def _ask(function: str, *arguments: object) -> LossScale | None:
    found, it = ctypes.c_bool(), _native.LossScale()
    _native.call(function, *arguments, ctypes.byref(found), ctypes.byref(it))
    return LossScale(it.scale, it.good_steps, it.overflowed, it.clock) if found else None
