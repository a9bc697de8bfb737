"""The gradient that is left in the model when a step ends before the script's step()."""

import copy
import gc
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch.amp.grad_scaler import GradScaler

import paceline
from paceline._errors import InvalidArgument
from paceline.torch._gradients import GradientEdits, Gradients, is_nonzero
from paceline.torch._tally import Tally


class _Carried(NamedTuple):
    """From an earlier loop, which cannot hand its batches out again."""

    ticket: paceline.Ticket  # Of the step that has it now.
    restore_gradients: Callable[[], None]
    tally: dict[str, Any]


class Leftover:
    """It is pushed with the items that it came from, or discarded when they go back."""

    def __init__(
        self, optimizer: torch.optim.Optimizer, gradients: Callable[[], Gradients], tally: Tally
    ) -> None:
        self._was_scaled: bool | None = None  # The latest step(), by a GradScaler.
        self._was_edited = False  # The gradient, between a backward pass and step().
        self._edits = GradientEdits()
        self._optimizer, self._gradients, self._tally = optimizer, gradients, tally
        self._carried: _Carried | None = None
        self._was_taken = False  # By step_on(), since the latest step began.

    def stamps(self) -> list[tuple[int, int]]:
        """They change with the gradient."""
        return [(id(each), each._version) for each in self._gradients().tensors()]

    def watch(self) -> None:
        """For a loop that may come to call step_on()."""
        self._gradients().watch_edits(self._edits)

    def note_step(self) -> None:
        self._was_scaled = hasattr(self._optimizer, "found_inf")
        if self._was_scaled:  # Its own check counts as an edit, so only unscale_() gives one away.
            self._was_edited = getattr(self._optimizer, "grad_scale", None) is None
        else:
            self._was_edited = self._edits.is_on and self._gradients().is_edited(self._edits)

    def discard(self) -> None:
        self._gradients().zero(set_to_none=True)
        self._tally.clear()

    def forget_carried(self) -> None:
        self._carried = None

    def begin_step(self, step: paceline.Step, is_first: bool) -> None:
        """What a loop's first step starts with goes into another, if that one is dropped."""
        self._was_taken = False
        if is_first:
            self._carried = None
            if self._has_values():
                tally = _copy_of(vars(self._tally))
                self._carried = _Carried(step._ticket, self._gradients().saved(), tally)
        elif (carried := self._carried) is not None:
            if (fate := carried.ticket._fate()) == "dropped":
                carried.restore_gradients()
                vars(self._tally).update(_copy_of(carried.tally))
                self._carried = carried._replace(ticket=step._ticket)
            elif fate == "saved":
                self._carried = None

    def step_on(self) -> None:
        """As the script would have, had there been more batches."""
        if not self._has_values():
            self.discard()
            return
        if self._was_edited and not self._gradients().is_edited(self._edits):
            raise InvalidArgument(
                "the batches ran out between two calls of step(), so the loop must step on the "
                "rest itself, but the script changes the gradient before each step(). Write "
                "Optimizer(..., clip_norm=X) to clip, scale the loss and not the gradient, and put "
                "anything else in optimizer.register_step_pre_hook. Those batches are not used up"
            )
        if scaler := self._scaler():
            scaler.step(self._optimizer)
            scaler.update()
        else:
            self._optimizer.step()
        # Zeros are left, since a GradScaler needs some gradient for the script's own last step.
        self._gradients().zero(set_to_none=False)
        self._gradients().note_push()
        self._was_taken = True

    def is_taken(self) -> bool:
        """Whether a step() that follows the loop has nothing left to do."""
        return self._was_taken and not self._has_values()

    def _has_values(self) -> bool:
        return any(map(is_nonzero, self._gradients().tensors()))

    def _scaler(self) -> GradScaler | None:
        """An optimizer is never told which GradScaler steps it."""
        if self._was_scaled is False:
            return None
        if found := _scalers_in_use():
            del found
            gc.collect()
            found = _scalers_in_use()
        if len({each.get_scale() for each in found}) > 1:
            raise InvalidArgument(
                "the batches ran out between two calls of step(), so the loop must step on the "
                "rest itself, and cannot tell which GradScaler has scaled it: keep only one"
            )
        return found[0] if found else None


def _scalers_in_use() -> list[GradScaler]:
    scalers = (each for each in gc.get_objects() if issubclass(type(each), GradScaler))
    return [each for each in scalers if getattr(each, "_scale", None) is not None]


def _copy_of(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: copy.copy(it) if isinstance(it, list) else it for name, it in fields.items()}
