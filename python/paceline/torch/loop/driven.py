"""A scheduler that loops move. Its position is a function of the data, so the job stores none."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch.optim.lr_scheduler import OneCycleLR

from paceline._errors import InvalidArgument
from paceline.torch.loop.overriding import original_class, override
from paceline.torch.loop.schedulers import (
    count_of,
    has_other_formula,
    load_state,
    state_of,
    steps_of,
)

Options = dict[str, Any]
_TRAILS = "paceline_positions"
_MAY_OVERRUN = "paceline_may_overrun"
_WORKERS = "paceline_workers"
_SIZES = "paceline_step_sizes"
_RECENT_STEPS = 16  # A drop takes at most the job's `window`, which is 4 by default.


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


def _rests(cycle: OneCycleLR) -> bool:
    return hasattr(cycle, _MAY_OVERRUN) and cycle.last_epoch >= cycle.total_steps - 1


class _Trail(NamedTuple):
    """How far a scheduler has come in one course."""

    position: int = 0
    recent: tuple[list[Options], ...] = ()  # The rates of the steps before that, which may recur.
    rates_at_end: list[Options] | None = None  # If the course's data has run out.


class _Place(NamedTuple):
    trail: _Trail
    state: list[dict[str, Any]]
    rates: list[Options]


class Driven:
    """A position counts the steps of one `course`: a pass, a named schedule or a single loop."""

    def __init__(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self.calls = 0  # Of the script's to step(), since this was last set to 0.
        self.skips_a_call = False  # The next is for a step that a loop has counted already.
        self.courses: set[str] = set()  # In which loops of this process have placed it.
        self._is_held = self._has_had_loop = False
        self._is_repeating = False  # The groups have the rates of a step before `_first`.
        self._course: str | None = None
        self._trail = _Trail()
        self._first = _Place(self._trail, [], [])  # From which it replays.
        self._as_left: object = None
        self._on_call: Callable[[], None] = lambda: None
        self._unplaced: _Place | None = None  # As it came, with steps that are of no course.
        override(scheduler, step=lambda _, *args, **options: self._called(*args, **options))

    @property
    def trails(self) -> dict[str, tuple[Any, ...]]:
        """By course, since a later loop may go on with one.

        They are in the scheduler's own state, so one that a script saves and loads has them too.
        """
        kept = getattr(self.scheduler, _TRAILS, {})  # Release 0.8.0 has saved bare positions.
        return {course: (it,) if isinstance(it, int) else it for course, it in kept.items()}

    @trails.setter
    def trails(self, trails: dict[str, tuple[Any, ...]]) -> None:
        setattr(self.scheduler, _TRAILS, trails)

    @property
    def position(self) -> int:
        return self._trail.position

    def load_trails(
        self, trails: dict[str, tuple[Any, ...]], renamed: Callable[[list[Options]], list[Options]]
    ) -> None:
        def loaded(trail: _Trail) -> tuple[Any, ...]:
            at_end = trail.rates_at_end and renamed(trail.rates_at_end)
            return trail.position, tuple(map(renamed, trail.recent)), at_end

        self.trails = trails
        self.trails = {course: loaded(_Trail(*it)) for course, it in self.trails.items()}

    def adopt(self, course: str, origin: int) -> None:
        """Release 0.7.0 kept no trails. The steps that it came with beyond `origin` are these."""
        self._note_if_unplaced()
        if course not in self.trails and (came := self._unplaced) is not None:
            trails = self.trails | {course: (came.trail.position - origin,)}
            load_state(self.scheduler, came.state)
            set_rates(self._groups, came.rates)
            self.trails = trails

    def count_for(self, workers: int, may_differ: bool) -> None:
        """A state that was saved by another fleet has steps of another size."""
        if (before := getattr(self.scheduler, _WORKERS, workers)) != workers and not may_differ:
            raise InvalidArgument(
                f"the saved {type(self.scheduler).__name__} has made {steps_of(self.scheduler)} "
                f"steps with workers={before}, and this launch has {workers}, so a schedule that "
                f"is sized for it would be at the wrong place. Launch {before} again. Or, to go "
                "on from that step, size the schedule for that and name it, as in "
                "Optimizer(..., schedule='resized')"
            )
        setattr(self.scheduler, _WORKERS, workers)

    def count_in(self, size: int, is_resized: bool, may_differ: bool) -> None:
        """A script may let its batches grow, so a new size is wrong only with a new schedule."""
        sizes = getattr(self.scheduler, _SIZES, [size])
        is_new = not (size in sizes or may_differ or self._has_had_loop)
        if is_new and (is_resized or has_other_formula(self.scheduler)):
            raise InvalidArgument(
                f"the saved {type(self.scheduler).__name__} has made {steps_of(self.scheduler)} "
                f"steps of size {sizes[0]} (the batch times accumulate=). This launch has steps of "
                f"size {size} and another schedule, which would be at the wrong place. Keep the "
                "size, as by accumulate=2 for half the batch. Or, to go on from that step with the "
                "saved periods, name the schedule, as in Optimizer(..., schedule='resized')"
            )
        self._has_had_loop = True
        setattr(self.scheduler, _SIZES, sizes if size in sizes else [*sizes, size])

    def hold(self, course: str | None, on_call: Callable[[], None]) -> None:
        """From here on, only go_to() moves it, and the script's step() leads to `on_call`."""
        self._note_if_unplaced()
        self._on_call = on_call
        goes_on = course is not None and course == self._course and self._as_left == self._looks()
        self._course, self._is_held = course, True
        if goes_on:  # A rollback may then take it back into the last loop.
            return
        trail, rates = _Trail(*self.trails.get(course or "", ())), rates_of(self._groups)
        is_changed_since_end = trail.rates_at_end not in (None, rates)
        self._trail = _Trail(trail.position) if is_changed_since_end else trail
        self._first = _Place(self._trail, state_of(self.scheduler), rates)

    def release(self) -> None:
        """The script gets its latest change back, even if the loop has not come so far again."""
        if self._is_repeating:
            self.go_to(self._trail.position)
        self._is_held, self._as_left = False, self._looks()
        self._on_call = lambda: None

    def take_back(self, position: int) -> None:
        """After release(), unless the script has moved it or set a rate since."""
        if self._as_left == self._looks():
            self.go_to(position)
            self.release()

    def allow_overrun(self) -> None:
        """It follows a longer rank, so a cycle that is sized for this one stays at its last rate.

        That is in its state, which an epoch's end may give to all ranks.
        """
        if isinstance(self.scheduler, OneCycleLR):
            setattr(self.scheduler, _MAY_OVERRUN, True)

    def go_to(self, position: int) -> None:
        """Going back restores the first state, and replays."""
        if self._is_repeating or position < self._trail.position:
            load_state(self.scheduler, self._first.state)
            set_rates(self._groups, self._first.rates)
            self._trail, self._is_repeating = self._first.trail, False
        if position < self._trail.position:
            self._repeat(position)
        while self._trail.position < position:
            recent = (*self._trail.recent, rates_of(self._groups))
            if not _rests(self.scheduler):
                self._step()
            self._trail = _Trail(self._trail.position + 1, recent[-_RECENT_STEPS:])
        self._keep_trail()

    def try_going_to(self, position: int) -> bool:
        """False if the scheduler has ended before that. It then stays at its end."""
        try:
            self.go_to(position)
        except Exception:
            if position <= self._trail.position:
                raise
            self._is_repeating = True  # The step that failed has spoilt its state.
            self.go_to(self._trail.position)
            return False
        return True

    def note_end(self) -> None:
        """No step comes again, but more data may fill up a short last one."""
        self.go_to(self._trail.position)
        self._trail = _Trail(self._trail.position, self._trail.recent[-1:], rates_of(self._groups))
        self._keep_trail()

    def _repeat(self, position: int) -> None:
        """A step that an earlier loop has counted, and the job has dropped, keeps its rates."""
        back, recent = self._trail.position - position, self._trail.recent
        if back <= len(recent):
            set_rates(self._groups, recent[-back])
            self._is_repeating = True
        elif back > 1:  # A loop's end may have rounded up by one.
            raise InvalidArgument(
                f"the scheduler has made {self._trail.position} steps of {self._course}, and the "
                f"job has only {position}. Start the script again, and do not load the "
                "scheduler's state: the loop puts it where the job is. Or, to go on from where "
                "the scheduler is, give the loop a new name as schedule="
            )

    def _keep_trail(self) -> None:
        if self._course is not None:
            self.courses.add(self._course)
            self.trails |= {self._course: tuple(self._trail)}

    @property
    def _groups(self) -> list[Options]:
        groups: list[Options] = self.scheduler.optimizer.param_groups
        return groups

    def _note_if_unplaced(self) -> None:
        if not self.trails and (steps := steps_of(self.scheduler)) > 0:
            self._unplaced = _Place(_Trail(steps), state_of(self.scheduler), rates_of(self._groups))

    def _looks(self) -> object:
        return count_of(self.scheduler), rates_of(self._groups), self.trails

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
        self._on_call()
