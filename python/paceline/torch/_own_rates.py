"""Notices a schedule that the script computes from its own count of steps."""

import paceline
from paceline._errors import InvalidArgument

_LEAST_STEPS = 10
_SHARE_OF_PASS = 0.05


class OwnRates:
    """Such a schedule cannot be moved. It is right for as long as its worker keeps pace."""

    def __init__(self) -> None:
        self._rate: float | None = None
        self._changes = 0  # In consecutive steps.
        self._batches = 0  # This worker's, since the pass had trained `_since`.
        self._since = 0.0
        self._workers = 1

    def check(self, step: paceline.Step, rate: float, batches: int) -> None:
        """Call it as each step of a pass begins, with the last one's batches."""
        self._changes = 0 if rate == self._rate else self._changes + 1
        self._rate = rate
        if self._changes < _LEAST_STEPS:
            return
        progress = step.pass_progress()
        if self._changes == _LEAST_STEPS or progress.workers > self._workers:
            self._since, self._batches = progress.trained, 0
            self._workers = max(self._workers, progress.workers)
        due = (progress.trained - self._since) / self._workers
        allowed = max(_LEAST_STEPS * batches, _SHARE_OF_PASS * progress.total / self._workers)
        if self._workers > 1 and abs(self._batches - due) > allowed:
            raise InvalidArgument(
                f"the script sets the rate in each step, but this worker has taken {self._batches} "
                f"batches of the pass where DDP's would have taken {due:.0f}. Put the formula in a "
                "LambdaLR, which follows the data. If it does not count this worker's steps, pass "
                "Optimizer(..., scheduler=[])"
            )
        self._batches += batches
