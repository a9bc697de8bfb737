"""A scheduler that loops move. Its position is a function of the data, so the job stores none."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import torch

from paceline._errors import InvalidArgument
from paceline.torch.loop.overriding import original_class, override
from paceline.torch.loop.schedulers import count_of, load_state, state_of

Options = dict[str, Any]
_POSITIONS = "paceline_positions"


def rates_of(groups: Sequence[Options]) -> list[Options]:
    """What a scheduler may change in each group."""
    return [
        {key: _plain(it[key]) for key in ("lr", "momentum", "betas") if key in it} for it in groups
    ]


def set_rates(groups: Sequence[Options], rates: Sequence[Options]) -> None:
    for group, saved in zip(groups, rates, strict=False):
        for key, value in saved.items():
            if isinstance(group.get(key), torch.Tensor):
                group[key].fill_(value)
            else:
                group[key] = value


def _plain(option: Any) -> Any:
    return tuple(map(float, option)) if isinstance(option, tuple | list) else float(option)


class _Place(NamedTuple):
    position: int
    state: list[dict[str, Any]]
    rates: list[Options]


class Driven:
    """A position counts the steps of one `course`: a pass, a named schedule or a single loop."""

    def __init__(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self.calls = 0  # Of the script's to step(), since this was last set to 0.
        self.skips_a_call = False  # The next is for a step that a loop has counted already.
        self.courses: set[str] = set()  # In which loops of this process have placed it.
        self._is_held = False
        self._course: str | None = None
        self._position = 0
        self._first: _Place | None = None
        self._as_left: object = None
        override(scheduler, step=lambda _, *args, **options: self._called(*args, **options))

    @property
    def positions(self) -> dict[str, int]:
        """By course, since a later loop may go on with one.

        They are in the scheduler's own state, so one that a script saves and loads has them too.
        """
        return dict(getattr(self.scheduler, _POSITIONS, {}))

    @positions.setter
    def positions(self, positions: dict[str, int]) -> None:
        setattr(self.scheduler, _POSITIONS, positions)

    def hold(self, course: str | None) -> None:
        """From here on, only go_to() moves it."""
        goes_on = course is not None and course == self._course and self._as_left == self._looks()
        self._course, self._is_held = course, True
        self._position = 0 if course is None else self.positions.get(course, 0)
        if not goes_on:  # Otherwise it can go back further, as for a step dropped after a break.
            self._first = _Place(self._position, state_of(self.scheduler), rates_of(self._groups))

    def release(self) -> None:
        self._is_held, self._as_left = False, self._looks()

    def go_to(self, position: int) -> None:
        """Going back restores the first state, and replays."""
        assert self._first is not None
        if position < self._first.position - 1:  # A loop's end may have rounded up by one.
            raise InvalidArgument(
                f"the scheduler has made {self._first.position} steps of {self._course}, and the "
                f"job has only {position}. Start the script again, and do not load the "
                "scheduler's state: the loop puts it where the job is"
            )
        if max(position, self._first.position) < self._position:
            load_state(self.scheduler, self._first.state)
            set_rates(self._groups, self._first.rates)
            self._position = self._first.position
        while self._position < position:
            self._step()
            self._position += 1
        if self._course is not None:
            self.courses.add(self._course)
            self.positions |= {self._course: self._position}

    @property
    def _groups(self) -> list[Options]:
        groups: list[Options] = self.scheduler.optimizer.param_groups
        return groups

    def _looks(self) -> object:
        return count_of(self.scheduler), rates_of(self._groups), self.positions

    def _step(self, *args: Any, **options: Any) -> None:
        original_class(self.scheduler).step(self.scheduler, *args, **options)

    def _called(self, *args: Any, **options: Any) -> None:
        if self._is_held and any(it is not None for it in (*args, *options.values())):
            raise InvalidArgument(
                "the loop moves this scheduler, so its step() takes no epoch. Call "
                "scheduler.step(), and give its periods in steps, or put the formula in a LambdaLR"
            )
        if not (self._is_held or self.skips_a_call):
            self._step(*args, **options)
        self.calls, self.skips_a_call = self.calls + 1, False
