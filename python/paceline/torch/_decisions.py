"""Stops a loop that decides by one worker's gradient, where DDP would by the mean of all.

It shows as a gradient that is measured, and then discarded with no step or stepped at another rate.
"""

from collections.abc import Callable, Sequence

import torch
from torch import Tensor

import paceline
from paceline._errors import InvalidArgument
from paceline.torch._clipping import ClipWatch, unwatched


class DecisionWatch:
    def __init__(
        self,
        optimizers: Sequence[torch.optim.Optimizer],
        gradients: Callable[[], list[Tensor]],
        skip_alone: bool,
    ) -> None:
        self.clips = ClipWatch(self._note_measure)
        self._optimizers, self._gradients, self._skip_alone = optimizers, gradients, skip_alone
        self._rates: list[float] | None = None  # When this batch's gradient was first measured.
        self._measured: list[Tensor] = []
        self._unstepped: list[Tensor] = []  # Measured in a batch that took no step.

    def begin_batch(self) -> None:
        self._rates, self._measured = None, []

    def end_unstepped_batch(self, step: paceline.Step) -> None:
        self._refuse_skipping(step)
        if self._measured and not self._skip_alone:
            self._unstepped = self._gradients() or self._measured
            self.clips.hold()
            self._refuse_skipping(step)
        self.begin_batch()

    def before_push(self, step: paceline.Step) -> None:
        self._refuse_skipping(step)
        if self._rates is not None and self._rates != self._present_rates():
            raise InvalidArgument(
                "the loop has measured this worker's gradient and then changed the rate. DDP would "
                "measure the mean of all workers. If the rate does not depend on the gradient, set "
                "it before backward(). Otherwise write Optimizer(..., clip_norm=X)"
            )

    def note_push(self) -> None:
        self._unstepped = []
        self.begin_batch()

    def _refuse_skipping(self, step: paceline.Step) -> None:
        """Under a bound a worker drops an overflow alone, as with a GradScaler."""
        if not self._unstepped or (self._gradients() and self.clips.are_held()):
            return
        discarded, self._unstepped = self._unstepped, []
        if step.bound == 0 or all(unwatched(each).isfinite().all() for each in discarded):
            raise InvalidArgument(
                "the loop has measured this worker's gradient and discarded it with no step. DDP "
                "would judge the mean of all workers, and skip for all. Write Optimizer(..., "
                "clip_norm=X) against spikes, or skip_alone=True to let each worker skip by its own"
            )

    def _note_measure(self) -> None:
        if self._rates is None:
            self._rates, self._measured = self._present_rates(), self._gradients()

    def _present_rates(self) -> list[float]:
        return [float(group["lr"]) for each in self._optimizers for group in each.param_groups]
