"""The gradient that is left in the model when a step ends before the script's step()."""

import copy
import gc
import weakref
from collections.abc import Callable
from itertools import product
from typing import Any, NamedTuple

import torch
from torch.amp.grad_scaler import GradScaler

import paceline
from paceline._errors import InvalidArgument
from paceline.torch._accumulation import Accumulation
from paceline.torch._clipping import unwatched
from paceline.torch._gradients import GradientEdits, Gradients, is_nonzero
from paceline.torch._kept_losses import KeptLosses
from paceline.torch._schedulers import options_of, set_options
from paceline.torch._tally import Tally

_ADVICE = (
    "Write Optimizer(..., clip_norm=X) to clip, scale the loss and not the gradient, and put "
    "anything else in optimizer.register_step_pre_hook"
)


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
        self.accumulation = Accumulation(self.has_values)
        self.losses = KeptLosses(lambda: gradients().weights())
        self._was_scaled: bool | None = None  # The latest step(), by a GradScaler.
        self._was_edited = False  # Some gradient, between a backward pass and step().
        # Another launch's script did that, and no backward pass has added to its gradient since.
        self._has_loaded_edited = False
        self._edits = GradientEdits(self._before_backward)
        self._optimizer, self._gradients, self._tally = optimizer, gradients, tally
        self._carried: _Carried | None = None
        self._zeros: list[tuple[int, int]] | None = None  # As the loop's own step() left them.
        self._left_by_step: list[weakref.ref[torch.Tensor]] = []  # Those, until they are cleared.

    def stamps(self) -> list[tuple[int, int]]:
        """They change with the gradient."""
        return [(id(each), each._version) for each in self._gradients().tensors()]

    def has_values(self) -> bool:
        return any(map(is_nonzero, self._gradients().tensors()))

    def state(self) -> dict[str, Any]:
        scales = sorted({each.get_scale() for each in self._scalers()})
        was_edited = self._was_edited or self._has_loaded_edited
        return self._gradients().state() | {"scales": scales, "was_edited": was_edited}

    def load(self, state: dict[str, Any], is_alone: bool) -> bool:
        """Another launch's state(). A script that clips is alone, or is refused."""
        if self.has_values() or not (is_alone or state["was_edited"]):
            return False
        scalers = _enabled_scalers() if state["scales"] else []
        scales = {each.get_scale() for each in scalers}
        if len(scales) > 1 or len(state["scales"]) > 1:
            return False
        self._gradients().load(state)
        if state["scales"]:
            self._gradients().unscale(state["scales"][0] / next(iter(scales), 1.0))
        for scaler, gradient in product(scalers, self._gradients().tensors()[:1]):
            if scaler._device == gradient.device.type:  # It can step only once it has scaled.
                scaler.scale(torch.zeros((), device=gradient.device))
        if state["was_edited"]:
            self._has_loaded_edited = True
            self._gradients().watch_edits(self._edits)
        return True

    def note_unstepped(self) -> None:
        """A batch has left a gradient without step()."""
        if self.accumulation.note_unstepped() == 1:
            self._gradients().watch_edits(self._edits)

    def note_step(self, in_loop: bool) -> None:
        self._was_scaled, self._has_loaded_edited = hasattr(self._optimizer, "found_inf"), False
        if self._was_scaled:  # Its own check counts as an edit, so only unscale_() gives one away.
            is_edited = getattr(self._optimizer, "grad_scale", None) is None
        elif self._zeros is not None and not in_loop:
            is_edited = self.stamps() != self._zeros
        else:
            is_edited = self._edits.is_on and self._gradients().is_edited(self._edits)
        if in_loop:
            self._was_edited |= is_edited
            self.accumulation.note_step()
        elif is_edited and self.is_taken() and self._tally.has_gradients():
            raise InvalidArgument(
                "the batches ran out between two calls of step(), and the loop has had to step on "
                f"the rest itself, before the script changed the gradient. {_ADVICE}"
            )
        elif self._is_added_to():
            raise InvalidArgument(
                "the batches ran out between two calls of step(), and the loop has had to step on "
                "the rest itself, before the script added to the gradient. Add that loss in the "
                "loop, or call zero_grad() before it to make a step of its own"
            )

    def note_zero_grad(self) -> None:
        self.accumulation.note_clearing()
        self._left_by_step = []
        if self._zeros is not None:
            self._zeros = self.stamps()

    def discard(self) -> None:
        self._gradients().zero(set_to_none=True)
        self._tally.clear()
        self.accumulation.note_discard()

    def forget_carried(self) -> None:
        self._carried = None

    def begin_loop(self) -> None:
        if self._zeros is not None and self.stamps() != self._zeros:  # By model.zero_grad(), say.
            self.accumulation.note_clearing()
        self.accumulation.begin_loop()

    def begin_step(self, step: paceline.Step, is_first: bool) -> None:
        """What a loop's first step starts with goes into another, if that one is dropped."""
        self._zeros, self._left_by_step = None, []
        if is_first:
            self._carried = None
            if self.has_values():
                tally = _copy_of(vars(self._tally))
                self._carried = _Carried(step._ticket, self._gradients().saved(), tally)
        elif (carried := self._carried) is not None:
            if (fate := carried.ticket._fate()) == "dropped":
                carried.restore_gradients()
                vars(self._tally).update(_copy_of(carried.tally))
                self._carried = carried._replace(ticket=step._ticket)
            elif fate == "saved":
                self._carried = None

    def is_rejected(self, steps_late: bool = False) -> bool:
        """Nobody steps on what is not finite, but a GradScaler must hear of it.

        A script that `steps_late`, at the next batch's start, has rejected nothing by not stepping.
        """
        tensors = (it for it in self._gradients().tensors() if it.layout == torch.strided)
        return (self.accumulation.is_rejected() and not steps_late) or not (
            all(unwatched(it).isfinite().all() for it in tensors) or self._scalers()
        )

    def needs_script(self) -> bool:
        """Whether it lacks a change that the script makes before step()."""
        return self._has_loaded_edited or (
            self._was_edited and not self._gradients().is_edited(self._edits)
        )

    def own_step(self) -> Callable[[], None]:
        """Steps as the script would have now, had there been more batches."""
        scalers, options = self._scalers(), options_of(self._optimizer)

        def step() -> None:
            later = options_of(self._optimizer)
            set_options(self._optimizer, options)
            try:
                with torch.inference_mode(False):
                    self._step_through(scalers)
            finally:
                set_options(self._optimizer, later)

        return step

    def is_taken(self) -> bool:
        """Whether a step() that follows the loop has nothing left to do."""
        return self._zeros is not None and not self.has_values()

    def _before_backward(self) -> None:
        self._has_loaded_edited = False
        self.accumulation.before_backward()

    def _step_through(self, scalers: list[GradScaler]) -> None:
        if self.needs_script():
            raise InvalidArgument(
                "the batches ran out between two calls of step(), so the loop must step on the "
                "rest itself, but the script changes the gradient before each step(). "
                f"{_ADVICE}. Those batches are not used up"
            )
        if len({each.get_scale() for each in scalers}) > 1:
            raise InvalidArgument(
                "the batches ran out between two calls of step(), so the loop must step on the "
                "rest itself, and cannot tell which GradScaler has scaled it: keep only one"
            )
        with self.accumulation.own_step():
            if scalers:
                scalers[0].step(self._optimizer)
                scalers[0].update()
            else:
                self._optimizer.step()
        # Zeros are left, since a GradScaler needs some gradient for the script's own last step.
        self._gradients().zero(set_to_none=False)
        self._gradients().note_push()
        self._zeros = self.stamps()
        self._left_by_step = list(map(weakref.ref, self._gradients().tensors()))

    def _is_added_to(self) -> bool:
        left = {id(each()) for each in self._left_by_step}
        return any(id(it) in left and is_nonzero(it) for it in self._gradients().tensors())

    def _scalers(self) -> list[GradScaler]:
        """An optimizer is never told which GradScaler steps it."""
        if self._was_scaled is False or not _scalers_in_use():
            return []
        gc.collect()
        return _scalers_in_use()


def _scalers_in_use() -> list[GradScaler]:
    scalers = (each for each in gc.get_objects() if issubclass(type(each), GradScaler))
    return [each for each in scalers if getattr(each, "_scale", None) is not None]


def _enabled_scalers() -> list[GradScaler]:
    gc.collect()
    scalers = (each for each in gc.get_objects() if issubclass(type(each), GradScaler))
    return [each for each in scalers if vars(each).get("_enabled")]


def _copy_of(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: copy.copy(it) if isinstance(it, list) else it for name, it in fields.items()}
