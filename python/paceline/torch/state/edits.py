"""Named edits of the model: those of a verdict, and those that are made once in a run."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from paceline._conditions import Atom, Condition, joined
from paceline._errors import InvalidArgument
from paceline._pin import Pin
from paceline._records import ASSIGNMENTS, LAST_EDIT, Records, new_mark
from paceline.torch.model.mirror import Mirror
from paceline.torch.state.runs import Run


class Changes(NamedTuple):
    """What edits have made of the model at `pin`."""

    atoms: list[Atom]
    pin: Pin

    def would_undo_assignment(self, records: Records) -> bool:
        """Whether Worker.assign has since written any of the same values."""
        condition = Condition(records.since, self.pin.version, watched=[ASSIGNMENTS])
        if not self.atoms or not records.assign([], condition).conflict:
            return False
        places = {
            table: it[0] if isinstance(it, tuple) else None
            for table, it in joined(self.atoms[:-1]).items()
        }
        then, now = self.pin.read(places), records.observer.read(places, timeout=records.timeout)
        return any(then[it].tobytes() != now[it].tobytes() for it in places)


class StagedEdits:
    """Those of one verdict. They stay in the model until the epoch is committed."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self.names: list[str] = []
        self.changes: Changes | None = None

    @contextmanager
    def editing(self, name: str) -> Iterator[None]:
        mirror = self._mirror
        self.require_no_other_change()
        mirror.freshen()
        assert mirror.pin is not None
        try:
            with mirror.editing():
                yield
            mirror.require_same_tensors()
            self.changes = Changes(mirror.changes(), mirror.pin)
        except BaseException:
            mirror.show_newest(discard=True)
            raise
        self.names.append(name)

    def require_no_other_change(self) -> None:
        if self.changes is None:
            self._mirror.require_unchanged()
        elif _bytes_of(self._mirror.changes()) != _bytes_of(self.changes.atoms):
            raise InvalidArgument(
                "the model has changed since this epoch's edit, which is committed at the epoch's "
                "end. Make that change inside editing() too"
            )


class Edits:
    """Those outside epochs. `after` is what the script has last come through, if that is fixed."""

    def __init__(self, records: Records, run: Run, mirror: Mirror) -> None:
        self._records, self._run, self._mirror = records, run, mirror

    def note_going_on(self, after: str | None) -> None:
        """Nothing can be inserted there any more."""
        if after is not None:
            self._records.change([self._next_to(after)], lambda: self._going_on(after))

    def has_trained(self, after: str) -> bool:
        found = self._records.get(self._next_to(after))
        return found is not None and found["progress"] != self._records.progress()

    @contextmanager
    def editing(self, name: str, record: str, after: str | None) -> Iterator[bool]:
        """Yields whether the job has the edit already."""
        records, mirror = self._records, self._mirror
        mirror.show_newest()
        pin, places = mirror.pin, [] if after is None else [self._next_to(after)]
        assert pin is not None
        is_done = records.get(record, pin) is not None

        def plan() -> list[Atom]:
            is_late = after is not None and self._has_gone_on(after)
            is_late = is_late or records.get(LAST_EDIT) != records.get(LAST_EDIT, pin)
            if records.get(record) is not None:  # Last, since others go on once they have made it.
                return []
            if is_late or changes.would_undo_assignment(records):
                raise _refusal_of_late_edit(name)
            marks = records.atoms(record, True) + records.atoms(LAST_EDIT, new_mark())
            return [*changes.atoms, *marks, *([] if after is None else self._going_on(after))]

        with records.worker.paused(), mirror.editing():
            try:
                yield is_done
                mirror.require_same_tensors()
                changes = Changes([] if is_done else mirror.changes(), pin)
                names = [record, LAST_EDIT, *places]
                conflict = records.change(names, plan, [ASSIGNMENTS], no_step_since=pin.version)
                if conflict and records.get(record) is None:
                    raise _refusal_of_late_edit(name)
            finally:
                mirror.show_newest(discard=True)
        if is_done:
            logging.getLogger("paceline").warning("the job has made %s already", record)

    def _next_to(self, after: str) -> str:
        return self._run.scoped(f"next to {after}")

    def _going_on(self, after: str) -> list[Atom]:
        records = self._records
        if records.get(self._next_to(after)) is not None:
            return []
        own = {"session": records.worker._session, "progress": records.progress()}
        return records.atoms(self._next_to(after), own)

    def _has_gone_on(self, after: str) -> bool:
        records = self._records
        if (found := records.get(self._next_to(after))) is None:
            return False
        is_other = found["session"] != records.worker._session
        return self.has_trained(after) or (is_other and records.is_connected(found["session"]))


def _refusal_of_late_edit(name: str) -> InvalidArgument:
    return InvalidArgument(
        f"the job has nothing of editing({name!r}), since other workers or an earlier launch have "
        "changed the weights or gone on without it. Run it on every worker, under one name and "
        "between the same two loops. To add an edit to a run that has passed its place, "
        "give a new run="
    )


def _bytes_of(atoms: list[Atom]) -> list[tuple[str, list[bytes]]]:
    """Less the stamp, which is drawn anew each time."""
    parts = ((name, it if isinstance(it, tuple) else (it,)) for name, it in atoms[:-1])
    return [(name, [each.tobytes() for each in it]) for name, it in parts]
