"""Follows `scheduler.step(epoch + i / n)`, which moves CosineAnnealingWarmRestarts in an epoch.

Its position is then the epoch, and its record's rate shows how far into that the next step is.
"""

import math

from torch.optim.lr_scheduler import CosineAnnealingWarmRestarts

from paceline._step import PassProgress
from paceline.torch._schedulers import Scheduler

_ROUNDING = 1e-9
_FIRST_STEPS = 3  # The record that these begin with may not show a fraction yet.


class Fractions:
    """A loop that goes on in the middle of its data counts `i` from 0. This adds what it lacks."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler, self._own = scheduler, scheduler.own
        self._seen: object = None  # Each call of step() makes a new list of rates.
        self._at_begin = 0.0  # Of the step in hand.
        self._stride: float | None = None  # For each batch, once two steps have shown it.
        self._usual_stride = 0.0  # If `n` is the length of a worker's share.
        self._trained = 0.0  # Of that share, as the step in hand began.
        self._given: float | None = None  # By the script, in the step in hand,
        self._given_before: float | None = None  # and in the one before.
        self._goes_on = self._has_gone_back = False  # As of the step in hand.
        self._lack: tuple[float, int] | None = None  # In epochs and batches, which add up.
        # Where the loop's first steps began and ended, by what was trained before them.
        self._first_steps: dict[float, tuple[float, float]] = {}
        self._at_end: float | None = None  # Of the step in hand, if it is one of those again.
        self.is_moving = False

    @staticmethod
    def of(scheduler: Scheduler) -> "Fractions | None":
        return Fractions(scheduler) if type(scheduler.own) is CosineAnnealingWarmRestarts else None

    def begin_loop(self) -> None:
        self._seen = self._given = self._given_before = self._lack = None
        self._goes_on = self._has_gone_back = False
        self._first_steps, self._at_end = {}, None

    def show(self, position: int, rate: float) -> None:
        """Sets only the rates, since a step() with no argument would carry a fraction on."""
        if position == self._scheduler.position and (fraction := self._fraction_at(rate)):
            self._own.step(position + fraction)
            self._own.T_cur = math.floor(self._own.T_cur)

    def go_on(self, is_amid_data: bool) -> None:
        """After a restart, once the scheduler has the job's rates."""
        self._goes_on = is_amid_data
        self.is_moving = bool(self._fraction_at(rate := self._scheduler.rates[0]))
        self.show(self._scheduler.position, rate)  # The epochs' state gives only the groups'.

    def go_back(self, position: int, rate: float) -> None:
        """After a rollback, which the script's count does not follow."""
        if self.is_moving and self._stride:
            self._own.step(position)
            self.show(position, rate)
            self._goes_on = self._has_gone_back = True

    def go_back_to_first_steps(self, trained: float) -> None:
        if self.is_moving and self._stride and trained in self._first_steps and self._sets_rates():
            at_begin, self._at_end = self._first_steps[trained]
            self._put(at_begin)
            self._goes_on = self._has_gone_back = True

    def begin_step(self, progress: PassProgress | None, workers: int) -> None:
        self._usual_stride = 1 / max(math.ceil(progress.total / workers), 1) if progress else 0
        self._trained = progress.trained / workers if progress else 0
        fraction = self._own.T_cur % 1 or self._fraction_at(self._scheduler.rates[0])
        self._at_begin, self._seen = self._scheduler.position + fraction, self._own._last_lr

    def before_push(self, batches: int) -> None:
        """The script may have stepped its scheduler first."""
        self._note_call()
        self._make_up(batches)

    def end_step(self, batches: int) -> None:
        if self._seen is None:
            return
        self._note_call()
        given, before = self._given, self._given_before
        if given is not None and before is not None and batches and not self._has_gone_back:
            self._stride = (given - before) / batches if 0 < given - before < 1 else 0
        self._make_up(batches)
        is_whole_move = given is not None and given - self._at_begin == 1
        self.is_moving = self._has_stride(batches * self._goes_on) and not is_whole_move
        if len(self._first_steps) < _FIRST_STEPS:
            at_end = self._scheduler.position + self._own.T_cur % 1
            self._first_steps.setdefault(self._trained, (self._at_begin, at_end))
        self._given_before, self._given, self._seen, self._at_end = given, None, None, None
        self._goes_on = self._has_gone_back = False

    def after(self, batches: int) -> tuple[int, float] | None:
        """The position and the rate that are expected after the step in hand."""
        if not (self.is_moving and self._sets_rates()):
            return None
        scheduler, now = self._scheduler, self._scheduler.snapshot()
        self._put(self._at_begin + batches * self._best_stride())
        expected = scheduler.position, scheduler.rates[0]
        scheduler.restore(now)
        return expected

    def _note_call(self) -> None:
        if self._own._last_lr is not self._seen:
            self._given = self._scheduler.position + self._own.T_cur % 1
            self._seen = self._own._last_lr

    def _make_up(self, batches: int) -> None:
        if (given := self._given) is None or not self._sets_rates():
            return
        stride = self._best_stride()
        if self._goes_on:
            is_behind = math.floor(self._at_begin) <= given <= self._at_begin + stride / 2
            is_off = is_behind or self._has_gone_back
            self._lack = (self._at_begin - given, batches) if is_off else None
            if self._at_end is not None:
                self._lack = self._at_end - given, 0
        if self._lack is not None and self._has_stride(batches):
            epochs, batches = self._lack
            if self._stride:  # A rate shows its position only roughly.
                epochs = round(epochs / stride) * stride
            self._put(given + epochs + batches * stride)
            self._seen = self._own._last_lr

    def _has_stride(self, first_batches: int) -> bool:
        """Until it is seen, whole epochs fit a fraction only within a pass's first batches."""
        if self._given is None or self._stride is not None:
            return self._given is not None and bool(self._stride)
        return bool(self._given % 1 or self._at_begin % 1) or self._trained <= first_batches

    def _best_stride(self) -> float:
        return self._usual_stride if self._stride is None else self._stride

    def _put(self, epochs: float) -> None:
        """Just before a restart of the cosine the rate is its lowest, and there its highest."""
        is_whole = abs(epochs - round(epochs)) < _ROUNDING * max(epochs, 1)
        self._own.step(max(round(epochs) if is_whole else epochs, 0))

    def _sets_rates(self) -> bool:
        """Not if the script, or another scheduler, has changed them since."""
        return self._scheduler.rates == list(map(float, self._own.get_last_lr()))

    def _fraction_at(self, rate: float) -> float:
        """Of the present epoch, or 0 if the first group has no such rate in it."""
        own = self._own
        low, high = float(own.eta_min), float(own.base_lrs[0])
        if not low < rate < high:
            return 0
        whole = math.floor(own.T_cur)
        at_whole = low + (high - low) * (1 + math.cos(math.pi * whole / own.T_i)) / 2
        turns = math.acos(2 * (rate - low) / (high - low) - 1) / math.pi * own.T_i
        is_within = whole < turns < whole + 1 and not math.isclose(rate, at_whole, rel_tol=2e-7)
        return float(turns - whole) if is_within else 0
