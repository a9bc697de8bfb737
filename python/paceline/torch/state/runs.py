"""A run is one execution of a script, through all its restarts. A job's runs take turns."""

import dataclasses
import hashlib
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import paceline
from paceline._conditions import Atom
from paceline._errors import InvalidArgument, Unavailable
from paceline._records import Records, wait_until

_TURN = "turn"
# The sessions that have joined the turn. There are many lists, so that few workers write to each.
_LISTS = [f"workers {it} of the turn" for it in range(32)]
_SECONDS_TO_MOVE_ON = 10.0  # For the workers of a script that begins its next run.
_MOST_NAME_BYTES = 255


class _Turn(NamedTuple):
    run: str
    progress: Any  # The job's, as the turn began.
    trained: str | None  # The last run that had trained by then.
    runs: int  # How many the job has seen.


class Run:
    """`name` is "" for the job's unnamed run. `owner` stands for this worker in all launches."""

    def __init__(
        self, records: Records, name: str, owner: str, resume: bool, takes_over: bool
    ) -> None:
        for option, given in ("resume", resume), ("takes_over", takes_over):
            if not isinstance(given, bool):
                raise InvalidArgument(f"{option} must be True or False, not {given!r}")
        self._records, self.name, self.resume, self._takes_over = records, name, resume, takes_over
        self._owner, self._session = owner, records.worker._session
        self._list = _LISTS[self._session % len(_LISTS)]
        self._has_older_steps = False

    def scoped(self, name: str) -> str:
        return _scoped(name, self.name)

    @property
    def is_first(self) -> bool:
        found = self._records.get(_record_of(self.name))
        return found is None or found["number"] == 0

    def has_trained(self) -> bool:
        """Once it has the turn."""
        turn = self._turn()
        assert turn is not None
        return turn.trained == self.name or turn.progress != self._records.progress()

    def require_same(self, name: str, settings: dict[str, Any]) -> None:
        """All launches and workers must bring the same settings to one name."""
        check = partial(_require_same, name, settings)
        self._records.put_once(self.scoped(f"settings of {name}"), settings, check)

    # Turns.

    def begin(self, has_model: bool) -> None:
        """What the job has trained before it had runs is the unnamed run's."""
        records = self._records
        self._has_older_steps = has_model and records.get(_TURN) is None and records.has_step()
        if (turn := self._turn()) is not None and turn.run != self.name and self._has_joined():
            self.leave()
            with suppress(Unavailable):
                what = f"the other workers of {_label(turn.run)}"
                wait_until(lambda: not self._is_other_live(), what, _SECONDS_TO_MOVE_ON)
        self.keep_turn()

    def keep_turn(self) -> None:
        """Again as the script goes on, since another run may have taken this worker for dead."""
        records, own = self._records, _record_of(self.name)
        while not self._is_in_turn():
            records.change([_TURN, own, *_LISTS], self._taking_turn)
            records.change([self._list], self._joining, [_TURN, own])
        if not (self.resume or self.is_first_launch(f"launch of {self._owner}")):
            raise self._refusal_of_second_launch()

    def leave(self) -> None:
        def plan() -> list[Atom]:
            others = [it for it in self._records.get(self._list) or [] if it != self._session]
            return self._records.atoms(self._list, others)

        self._records.change([self._list], plan)

    def _turn(self) -> _Turn | None:
        found = self._records.get(_TURN)
        return None if found is None else _Turn(**found)

    def _is_in_turn(self) -> bool:
        found = self._records.get_each([_TURN, _record_of(self.name), self._list])
        return self._has_turn(found) and self._session in found.get(self._list, [])

    def _has_turn(self, found: dict[str, Any] | None = None) -> bool:
        own = _record_of(self.name)
        found = found or self._records.get_each([_TURN, own])
        run, resume = found.get(_TURN, {}).get("run"), found.get(own, {}).get("resume")
        return (run, resume) == (self.name, self.resume)

    def _has_joined(self) -> bool:
        return self._session in (self._records.get(self._list) or [])

    def _is_other_live(self) -> bool:
        if (turn := self._turn()) is None or self._has_turn():
            return False
        sessions = [it for each in self._records.get_each(_LISTS).values() for it in each]
        is_live = any(it != self._session and self._records.is_connected(it) for it in sessions)
        return is_live and self._turn() == turn

    def _joining(self) -> list[Atom]:
        sessions = self._records.get(self._list) or []
        if self._session in sessions or not self._has_turn():
            return []
        return self._records.atoms(self._list, [*sessions, self._session])

    def _taking_turn(self) -> list[Atom]:
        records, turn, atoms = self._records, self._turn(), []
        if self._has_turn():
            return []
        if turn is not None and self._is_other_live():
            raise self._refusal_beside(turn.run)
        progress, own = records.progress(), records.get(_record_of(self.name))
        if turn is None and self._has_older_steps:
            turn, unnamed = _Turn("", None, "", 1), {"number": 0, "resume": True}
            atoms, own = (
                (records.atoms(_record_of(""), unnamed), None) if self.name else ([], unnamed)
            )
        trained, runs = None, 0
        if turn is not None:
            trained, runs = turn.run if turn.progress != progress else turn.trained, turn.runs
            if own is None:
                self._require_finished({turn.run, trained})
            elif trained is not None:
                self._require_may_go_on(own, trained)
        number = runs if own is None else own["number"]
        atoms += records.atoms(_record_of(self.name), {"number": number, "resume": self.resume})
        turn = _Turn(self.name, progress, trained, max(runs, number + 1))
        atoms += records.atoms(_TURN, turn._asdict())
        for name in {*records.get_each(_LISTS), self._list}:
            atoms += records.atoms(name, [self._session] if name == self._list else [])
        return atoms

    def _refusal_beside(self, other: str) -> InvalidArgument:
        if other == self.name:
            return InvalidArgument(
                f"a live worker of {_label(other)} has resume={not self.resume}. Give all the same"
            )
        return InvalidArgument(
            f"a live worker has {_label(other)}, and this one has {_label(self.name)}. Give all "
            "workers of one script the same run=, and begin the next once all have ended the last. "
            "In a notebook, call optimizer.worker.close() first"
        )

    def _require_finished(self, runs: set[str | None]) -> None:
        for run in () if self._takes_over else runs:
            if run is not None and (unit := self._records.get(_scoped("unfinished", run))):
                raise InvalidArgument(
                    f"{_label(self.name)} is new, and {_label(run)} has not finished {unit}. A "
                    "restart must keep its run=, so take it from the data's day and not from the "
                    "clock. To give the rest up, write Optimizer(..., takes_over=True). To end "
                    "epochs early and for good, call optimizer.stop_job() in place of `break`"
                )

    def _require_may_go_on(self, own: dict[str, Any], trained: str) -> None:
        if trained == self.name:
            if own["resume"] != self.resume:
                raise self._refusal_of_second_launch()
        elif (later := self._records.get(_record_of(trained))) and later["number"] > own["number"]:
            raise InvalidArgument(
                f"{_label(trained)} has trained since {_label(self.name)}, which cannot go on any "
                "more. To train on the job's weights, give a new name as Optimizer(..., run=). To "
                "go back, restore a checkpoint"
            )

    # Launches.

    def require_no_earlier_batches(self) -> None:
        if self.resume and not self.is_first_launch(f"own batches of {self._owner}", alone=True):
            raise InvalidArgument(
                f"an earlier launch of {self._owner} has trained batches with no name, and the job "
                "cannot tell which. To survive restarts, loop over a Pass, a stateful source with "
                "name=, or in epochs() over steps(loader, shared=True). If the source keeps its "
                "own position, write resumes_itself=True. To train these batches on top of those, "
                "give a new name as Optimizer(..., run=). Several workers need rank= or names"
            )

    def is_first_launch(self, record: str, alone: bool = False) -> bool:
        """False if another worker has come to that record, and the job has trained since.

        If this one must be `alone`, it is False also while the other is connected.
        """
        records, record, is_first = self._records, self.scoped(record), True

        def plan() -> list[Atom]:
            nonlocal is_first
            found = records.get(record)
            if found and found["session"] == self._session:
                return []
            is_beside = alone and found and records.is_connected(found["session"])
            own = {"session": self._session, "progress": records.progress()}
            is_first = not found or (found["progress"] == own["progress"] and not is_beside)
            return records.atoms(record, own) if is_first else []

        records.change([record], plan)
        return is_first

    def _refusal_of_second_launch(self) -> InvalidArgument:
        return InvalidArgument(
            f"{_label(self.name)} has trained in an earlier launch, and with resume=False a run "
            "has only one. To train on the job's weights, give a new name as Optimizer(..., run=). "
            "Several workers need rank= or names"
        )

    # What is under way.

    def note_begun(self, unit: str) -> None:
        """A restart walks through what is finished, and that must not count as a beginning."""
        records, record, end = (
            self._records,
            self.scoped("unfinished"),
            self.scoped(f"end of {unit}"),
        )

        def plan() -> list[Atom]:
            is_known = records.get(record) == unit or records.get(end)
            return [] if is_known else records.atoms(record, unit)

        if self.resume:
            records.change([record], plan, [end])

    def note_ended(self, unit: str) -> None:
        records, record, end = (
            self._records,
            self.scoped("unfinished"),
            self.scoped(f"end of {unit}"),
        )

        def plan() -> list[Atom]:
            cleared = records.atoms(record, None) if records.get(record) == unit else []
            return [] if records.get(end) else [*cleared, *records.atoms(end, True)]

        records.change([record, end], plan)

    # Passes.

    def resolve(self, given: paceline.Pass) -> paceline.Pass:
        """The pass under the name that it has in this run. The run's first choice stands."""
        records, label = self._records, f"pass {given.name!r}"
        record, latest = self.scoped(f"name of {label}"), f"latest run of {label}"
        # Asked first, since a worker of this run writes the records before it takes a step.
        has_steps = records.worker._pass_count(given.name, records.timeout).saved > 0

        name = given.name

        def plan() -> list[Atom]:
            nonlocal name
            found, name = records.get(latest), records.get(record)
            if name is None:  # One that has no record yet is from before the job had runs.
                last = found or ({"run": "", "name": given.name} if has_steps else None)
                name = given.name if last is None else self._name_after(last, given)
            own = {"run": self.name, "name": name}
            return [] if found == own else records.atoms(record, name) + records.atoms(latest, own)

        records.change([record, latest], plan)
        return dataclasses.replace(given, name=name)

    def _name_after(self, latest: dict[str, str], given: paceline.Pass) -> str:
        if given.if_begun == "continue" or latest["run"] == self.name:
            return latest["name"]
        if given.if_begun is None:
            raise InvalidArgument(
                f"{_label(latest['run'])} has begun or finished pass {given.name!r}, and this is "
                f"{_label(self.name)}. Write Pass(..., if_begun='continue') to train what is left "
                "of it, or if_begun='again' to train all of it once more"
            )
        name = f"{given.name} of {_label(self.name)}".encode()
        return name.decode() if len(name) <= _MOST_NAME_BYTES else hashlib.sha256(name).hexdigest()


def _require_same(name: str, settings: dict[str, Any], first: dict[str, Any]) -> None:
    if other := [key for key in first if first.get(key) != settings.get(key)]:
        raise InvalidArgument(
            f"{name} began with {other[0]} {first.get(other[0])}, and this worker has "
            f"{settings.get(other[0])}. To go on, launch it as it began, and change the rate "
            "with `paceline lr`. For other settings, write Optimizer(..., run=NEW_NAME, "
            "takes_over=True), and to go on in a pass also Pass(..., if_begun='continue')"
        )


def _scoped(name: str, run: str) -> str:
    return f"{name} of run {run!r}" if run else name


def _record_of(run: str) -> str:
    return f"run {run!r}"


def _label(run: str) -> str:
    return f"run {run!r}" if run else "the run with no name"
