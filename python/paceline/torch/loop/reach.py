"""How far a run's loops have moved its schedulers, since a launch need not have all of those loops.

A daily script has only that day's pass. In the unnamed run, nothing says whether its schedule is
for one day or for all, so each launch counts only its own loops.
See journal/schedules-through-launches.md.
"""

import logging
from collections.abc import Callable, Mapping, Sequence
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
        self._counter = ""
        self._counted: float | None = None  # Its steps that earlier launches have moved them for.
        self._lags = 0, 0  # How far they are behind that count's last end, and behind the run.
        self.has_no_place = False  # In the schedule: another launch may find them elsewhere.

    def begin_loop(
        self, name: str, counter: str, driven: Sequence[Any], lasts: bool
    ) -> list[Callable[[], object]]:
        """Moves them past the loops that this launch lacks. Gives what precedes the first push.

        A loop that `lasts` has more batches in later launches.
        """
        rates, course = self._rates, self._course
        kind = rates.kind_of(driven) if driven and course.resume and course.run else ""
        self._kind, self._first, self._counter = "", rates.rounds.get(kind, 0), counter
        self._counted, self._lags, self.has_no_place = None, (0, 0), lasts
        if self._first and not any(map(rates.has_moved, driven)):
            if _goes_on(kind) not in (course.records.get(self._record) or {}):
                rates.rounds[kind] = _ANEW
                return [partial(self._raise, self._record, {kind: _ANEW})]
            self._first = 0
            del rates.rounds[kind]
        if not kind or self._first == _ANEW:
            return []
        if counter in rates.counted and kind in rates.rounds:
            self._kind = kind
            return []
        reach = course.records.get(self._record) or {}  # First, since others may be further.
        if reach.get(kind) == _ANEW:
            note = "the schedule begins at 0, since a launch of this run made one for each loop"
            logging.getLogger("paceline").warning(note)
            rates.rounds[kind] = _ANEW
            return []
        if not reach:
            upgrade.refuse_old_schedule_name(course.records, course.run, course.in_run)
        self._kind = kind
        return self._find_place(course.in_run(f"rounds before {name}"), reach, driven)

    def _find_place(
        self, record: str, reach: dict[str, int], driven: Sequence[Any]
    ) -> list[Callable[[], object]]:
        records, kind, own = self._course.records, self._kind, self._first
        end = (records.get(self._end_record) if reach else None) or {}
        place = records.get(record) if reach and not self.has_no_place else None
        if place is None:
            self._require_known(reach)
        self.has_no_place |= place is not None and place[0] < own
        if self.has_no_place:
            self._counted = end.get("steps")
            self._lags = max(end.get(kind, 0) - own, 0), max(reach.get(kind, 0) - own, 0)
            return []
        place = place or [max(reach.get(kind, 0), own), end.get("steps")]
        self._first, self._counted = place
        writes: list[Callable[[], object]] = [partial(records.put_once, record, place)]
        if self._first > own:
            writes.append(partial(self._raise, self._record, {_goes_on(kind): 1}))
            self._move(driven, self._first - own)
            self._rates.note_moved(driven)
            self._rates.rounds[kind] = self._first
            note = "the schedule goes on at position %d, where earlier launches have left it"
            logging.getLogger("paceline").warning(note, self._first)
        return writes

    def origin(self, known: float, steps: float, trains: bool) -> float:
        """The count that stands for where the loop has found them. The launch has `known`.

        One that has nothing new only comes to where it ended last, as the rest of a restart needs.
        """
        counted = max(known, self._counted or 0)
        return counted - self._lags[trains or steps > counted] * self._course.workers

    def note(self, position: int) -> None:
        """Where the latest loop has left them, counted from its beginning."""
        if self._kind:
            self._rates.rounds[self._kind] = self._first + position

    def end_loop(self) -> None:
        rates, kind = self._rates, self._kind
        rounds = {kind: rates.rounds.get(kind, 0)} if kind else {}
        if kind:
            self._raise(self._record, rounds)
        if rates.rounds and self._counter in rates.counted:
            self._raise(self._end_record, rounds | {"steps": rates.counted[self._counter]})

    @property
    def _end_record(self) -> str:
        return self._course.in_run(f"reach of {self._counter}")

    def _raise(self, record: str, numbers: Mapping[str, float]) -> None:
        records = self._course.records

        def plan() -> list[Atom]:
            known = records.get(record) or {}
            pairs = ((key, (it, known.get(key, 0))) for key, it in numbers.items())
            new = {key: _ANEW if _ANEW in it else max(it) for key, it in pairs}
            news = {key: it for key, it in new.items() if it != known.get(key, 0)}
            return records.atoms(record, known | news) if news else []

        records.change([record], plan)

    def _move(self, driven: Sequence[Any], rounds: int) -> None:
        if (stretch := Stretch(self._rates, driven)).length <= rounds:
            raise InvalidArgument(
                f"earlier launches of run {self._course.run!r} have come to the end of its "
                "OneCycleLR. For another cycle, give a new name as Optimizer(..., run=)"
            )
        stretch.go_to(rounds)

    def _require_known(self, reach: dict[str, int]) -> None:
        known = self._rates.rounds
        if self._kind not in reach and reach.keys() - {*known, *map(_goes_on, known)}:
            raise InvalidArgument(
                f"earlier launches of run {self._course.run!r} have moved a scheduler with other "
                "rates or settings. To go on in that schedule, make it as they did, and change the "
                "rate with `paceline lr`. To begin this one at 0, give a new name as "
                "Optimizer(..., run=)"
            )


def _goes_on(kind: str) -> str:
    """In the record once a launch has gone on from another's position. New schedulers then do."""
    return f"{kind} goes on"
