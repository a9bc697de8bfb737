"""How far a run's loops have moved its schedulers, since a launch need not have all of those loops.

A daily script has only that day's pass. In the unnamed run, nothing says whether its schedule is
for one day or for all, so each launch counts only its own loops.
See journal/schedules-through-launches.md.
"""

import logging
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline.torch.loop.rates import Rates
from paceline.torch.loop.stretch import Stretch
from paceline.torch.state import upgrade
from paceline.torch.state.course import Course

_ANEW = -1  # For a kind that the script makes anew for its loops. Each of those begins at 0.


class Reach:
    """Schedulers are known by the settings that they were made with. Each count is in rounds."""

    def __init__(self, rates: Rates, course: Course) -> None:
        self._rates, self._course = rates, course
        self._record = course.in_run("reach of the schedules")
        self._kind, self._first = "", 0  # The latest loop's schedulers, and where it found them.

    def begin_loop(
        self, name: str, driven: Sequence[Any], is_new: bool
    ) -> list[Callable[[], object]]:
        """Moves them past the loops that this launch lacks. Gives what precedes the first push.

        A loop `is_new` unless it goes on in a count that this launch has had.
        """
        rates, course = self._rates, self._course
        writes: list[Callable[[], object]] = []
        self._kind = rates.kind_of(driven) if driven and course.resume and course.run else ""
        self._first = rates.rounds.get(self._kind, 0)
        if self._first and not any(map(rates.has_moved, driven)):
            self._first = rates.rounds[self._kind] = _ANEW
            writes.append(partial(self._record_reach, self._kind, _ANEW))
        if self._first == _ANEW:
            self._kind = ""
        if self._kind and is_new:
            record = course.in_run(f"rounds before {name}")
            reach = course.records.get(self._record) or {}  # First, since others may be further.
            if reach.get(self._kind) == _ANEW:
                rates.rounds[self._kind], self._kind = _ANEW, ""
                return []
            if not reach:
                upgrade.refuse_old_schedule_name(course.records, course.run, course.in_run)
            if (first := course.records.get(record) if reach else None) is None:
                self._require_known(reach)
                first = max(reach.get(self._kind, 0), self._first)
            if first > self._first:
                self._move(driven, first - self._first)
                rates.note_moved(driven)
                self._first = rates.rounds[self._kind] = first
                note = "the schedule goes on at position %d, where earlier launches have left it"
                logging.getLogger("paceline").warning(note, first)
            writes.append(partial(course.records.put_once, record, first))
        return writes

    def note(self, position: int) -> None:
        """Where the latest loop has left them, counted from its beginning."""
        if self._kind:
            self._rates.rounds[self._kind] = self._first + position

    def end_loop(self) -> None:
        if self._kind:
            self._record_reach(self._kind, self._rates.rounds.get(self._kind, 0))

    def _record_reach(self, kind: str, rounds: int) -> None:
        records = self._course.records

        def plan() -> list[Atom]:
            reach = records.get(self._record) or {}
            known = reach.get(kind, 0)
            is_news = known != _ANEW and (rounds == _ANEW or rounds > known)
            return records.atoms(self._record, reach | {kind: rounds}) if is_news else []

        records.change([self._record], plan)

    def _move(self, driven: Sequence[Any], rounds: int) -> None:
        if (stretch := Stretch(self._rates, driven)).length <= rounds:
            raise InvalidArgument(
                f"earlier launches of run {self._course.run!r} have come to the end of its "
                "OneCycleLR. For another cycle, give a new name as Optimizer(..., run=)"
            )
        stretch.go_to(rounds)

    def _require_known(self, reach: dict[str, int]) -> None:
        if self._kind not in reach and reach.keys() - self._rates.rounds.keys():
            raise InvalidArgument(
                f"earlier launches of run {self._course.run!r} have moved a scheduler with other "
                "rates or settings. To go on in that schedule, make it as they did, and change the "
                "rate with `paceline lr`. To begin this one at 0, give a new name as "
                "Optimizer(..., run=)"
            )
