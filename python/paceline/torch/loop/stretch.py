"""Moves a loop's schedulers to any position, from the state in which the loop found them."""

from collections.abc import Sequence
from math import inf
from typing import Any, NamedTuple

from torch.optim.lr_scheduler import OneCycleLR

from paceline._errors import InvalidArgument
from paceline.torch.loop.rates import Options, Rates, are_close
from paceline.torch.loop.schedulers import count_of, family_of, load_state, state_of


class _Place(NamedTuple):
    position: int
    rates: list[Options]
    states: list[Any]
    counts: list[Any]


class Stretch:
    """The part of a schedule that one loop covers. Nothing but `driven` may change the rates."""

    def __init__(self, rates: Rates, driven: Sequence[Any]) -> None:
        self._rates, self.driven = rates, driven
        held = [it for each in driven for it in family_of(each)]
        self._still = [(it, count_of(it)) for it in rates.schedulers() if it not in held]
        self._first = self._before = self._here = self._take(0)
        cycles = (it for it in driven if isinstance(it, OneCycleLR))  # They raise beyond their end.
        self.length = min((it.total_steps - it.last_epoch for it in cycles), default=inf)

    @property
    def position(self) -> int:
        return self._here.position

    def go_to(self, position: int) -> None:
        """A dropped step or a rollback takes it back."""
        self.undo_own_step()
        if not self.driven or position == self.position:
            return
        if position < self.position:
            self._here = self._before if self._before.position <= position else self._first
            self._put(self._here)
        for _ in range(position - self.position):
            self._step(self.driven)
        self._before, self._here = self._here, self._take(position)

    def undo_own_step(self) -> bool:
        """True if the script has stepped a scheduler. One step of each must explain the rates."""
        self._take_in_new_groups()
        if moved := self._moved():
            seen = self._take(self.position)
            self._put(self._here)
            self._step(moved)
            if self._counts() != seen.counts or not are_close(self._rates.now(), seen.rates):
                self._put(seen)
                _refuse_change()
            self._put(self._here)
        self.require_in_place()
        return bool(moved)

    def require_in_place(self) -> None:
        self._take_in_new_groups()
        if self._moved():
            raise InvalidArgument(
                "scheduler.step() has come before its batch's optimizer.step(). Put it after that, "
                "or leave it out: the loop steps the scheduler"
            )
        is_still = all(count_of(it) == count for it, count in self._still)
        if not (is_still and are_close(self._rates.now(), self._here.rates)):
            _refuse_change()

    def _take_in_new_groups(self) -> None:
        known = self._here.rates
        if not (new := self._rates.now()[len(known) :]):
            return
        if self.driven:
            raise InvalidArgument(
                "a group was added amid a loop with a scheduler, which a restart or a dropped step "
                "could not put back. Add it between loops, or thaw a layer with requires_grad_()"
            )
        self._here = self._here._replace(rates=known + new)

    def _counts(self) -> list[Any]:
        return [count_of(it) for it in self.driven]

    def _moved(self) -> list[Any]:
        pairs = zip(self.driven, self._here.counts, strict=True)
        return [it for it, count in pairs if count_of(it) != count]

    @staticmethod
    def _step(schedulers: Sequence[Any]) -> None:
        for each in schedulers:
            each.step()

    def _take(self, position: int) -> _Place:
        states = [state_of(it) for it in self.driven]
        return _Place(position, self._rates.now(), states, self._counts())

    def _put(self, place: _Place) -> None:
        for each, state in zip(self.driven, place.states, strict=True):
            load_state(each, state)
        self._rates.set(place.rates)


def reopen_cycles(driven: Sequence[Any]) -> None:
    """Takes a OneCycleLR that an earlier loop has ended back to its last step."""
    for each in driven:
        if isinstance(each, OneCycleLR) and each.last_epoch == each.total_steps:
            each.last_epoch -= 2
            each.step()


def _refuse_change() -> None:
    raise InvalidArgument(
        "the rate or a scheduler has changed within a loop, and a restart or another worker would "
        "not know. Write Optimizer(..., scheduler=it), and the loop steps it once a step. Put any "
        "other formula in one LambdaLR or SequentialLR, and step a ReduceLROnPlateau after the "
        "loop, in epochs()"
    )
