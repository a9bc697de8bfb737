"""The gradient that is left in the model when a step ends before the script's step()."""

import copy
import gc
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.amp.grad_scaler import GradScaler

import paceline
from paceline._errors import InvalidArgument
from paceline.torch._clipping import unwatched
from paceline.torch._gradients import Gradients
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
        self.was_scaled: bool | None = None  # The latest step(), by a GradScaler.
        self._optimizer, self._gradients, self._tally = optimizer, gradients, tally
        self._carried: _Carried | None = None
        self._was_taken = False  # By step_on(), since the latest step began.

    def stamps(self) -> list[tuple[int, int]]:
        """They change with the gradient."""
        return [(id(each), each._version) for each in self._gradients().tensors()]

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
        return any(_is_nonzero(unwatched(each)) for each in self._gradients().tensors())

    def _scaler(self) -> GradScaler | None:
        """An optimizer is never told which GradScaler steps it."""
        if self.was_scaled is False:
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


def _is_nonzero(gradient: Tensor) -> bool:
    return gradient.layout != torch.strided or bool(gradient.any())


def _copy_of(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: copy.copy(it) if isinstance(it, list) else it for name, it in fields.items()}
