"""Notices a schedule that the script computes from its own count of steps."""

import paceline
from paceline._errors import InvalidArgument

_LEAST_STEPS = 10
_SHARE_OF_PASS = 0.05


class Lateness:
    """The most steps by which another worker in lockstep can be ahead of this one."""

    def __init__(self) -> None:
        self.steps = 0.0
        self._clock: int | None = None

    def note(self, step: paceline.Step, in_pass: bool) -> None:
        if self._clock is not None:
            self.steps += max(step.clock - self._clock - 1, 0)
        elif in_pass:
            self.steps = step.pass_progress().trained
        self._clock = step.clock


class OwnRates:
    """Such a schedule cannot be moved. It is right for as long as its worker keeps pace.

    It shows as a rate that changes at equal intervals of the worker's steps.
    """

    def __init__(self) -> None:
        self._rate: float | None = None
        self._steps = self._interval = 0  # Since the last change, and between the last two.
        self._batches = 0  # This worker's, since the pass had trained `_since`.
        self._since = 0.0
        self._workers = 1

    def check(self, step: paceline.Step, rate: float, batches: int, lateness: float) -> None:
        """Call it as each step of a pass begins, with the last one's batches."""
        self._steps += 1
        self._batches += batches
        if rate == self._rate:
            return
        is_regular = self._steps == self._interval
        self._rate, self._interval, self._steps = rate, self._steps, 0
        progress = step.pass_progress()
        if not is_regular or progress.workers > self._workers:
            self._since, self._batches = progress.trained, 0
            self._workers = max(self._workers, progress.workers)
        due = (progress.trained - self._since) / self._workers
        allowed = max(_LEAST_STEPS * batches, _SHARE_OF_PASS * progress.total / self._workers)
        if step.bound == 0 and progress.workers < self._workers:
            # Once it has made up the steps that it missed, each one takes it further off.
            allowed = min(allowed, batches * (lateness + 1 - 0.5 / self._workers))
        has_lasted = self._batches >= max(_LEAST_STEPS, 2 * self._interval) * batches
        if self._workers > 1 and has_lasted and abs(self._batches - due) > allowed:
            raise InvalidArgument(
                f"the script changes the rate every {self._interval} step(s), but this worker has "
                f"taken {self._batches} batches of the pass where DDP's would have taken "
                f"{due:.0f}. Put the formula in a LambdaLR and step that with the optimizer, so "
                "that it follows the data. If it does not count this worker's steps, pass "
                "Optimizer(..., scheduler=[])"
            )
