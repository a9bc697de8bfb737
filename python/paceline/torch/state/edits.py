"""Writes what a block of the script has changed to the job."""

import secrets
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np

from paceline._conditions import Atom, Condition
from paceline._errors import InvalidArgument, SnapshotLost
from paceline.torch.model.mirror import Mirror
from paceline.torch.model.pin import Pin
from paceline.torch.state.records import LAST_EDIT, START, Records
from paceline.torch.state.weight_change import PLAIN_ASSIGNMENTS, weights_in


class Gap(NamedTuple):
    """The place between two loops. The first worker to begin the second closes it to edits."""

    name: str
    is_unique: bool  # Otherwise the next day's script has a gap of that name too.
    former: str | None = None  # Of one that ends epochs(), the name that release 0.8.0 gave it.
    follows: str | None = None  # Such a one, from which the script has come here.

    @property
    def record(self) -> str:
        return f"after {self.name}"

    @property
    def former_record(self) -> str:
        return f"after {self.former}"

    @property
    def unique_name(self) -> str | None:
        return self.name if self.is_unique else self.follows

    def repeatable_record(self, named: str | None) -> str:
        """Of the repeatable edits that come first in it, or after that named one."""
        after = self.name if named is None else f"{self.name} and edit {named}"
        return f"repeatable edits after {after}"

    def close(self, records: Records) -> None:
        if self.former or not self.has_unrecorded_edits(records):
            # A daily script may come through finished epochs to an edit that is named for the day.
            session = None if self.is_unique and not self.former else records.worker._session
            records.put(self.record, {"session": session, "has_edit_records": True})

    def has_unrecorded_edits(self, records: Records) -> bool:
        """Release 0.8.0 has gone on from it, and kept no record of its repeatable edits."""
        if self.former:
            return records.get(self.former_record) is not None
        found = records.get(self.record) if self.is_unique else None
        return found is not None and "has_edit_records" not in found

    def is_closed(self, records: Records) -> bool:
        if (found := records.get(self.record)) is None:
            return False
        session = found["session"]
        return session is None or (
            session != records.worker._session and records.is_connected(session)
        )


class NamedEdit:
    """The job takes the first result, in one assignment with the name."""

    def __init__(self, records: Records, mirror: Mirror, name: str, gap: Gap) -> None:
        self._records, self._mirror, self._name, self._gap = records, mirror, name, gap
        self.record = f"edit {name}"
        self._began_from: dict[str, Any] = {}

    def found(self) -> Any:
        return self._records.get(self.record)

    def is_made(self) -> bool:
        return self.found() is not None

    def was_made_elsewhere(self) -> bool:
        gaps = {(self.found() or {}).get("gap"), self._gap.unique_name}
        return len(gaps - {None}) > 1

    def note_place(self) -> None:
        """Release 0.8.0 kept none for an edit after epochs()."""
        gap = self._gap
        if (gap.former or gap.follows) and (found := self.found()) and found["gap"] is None:
            self._records.put(self.record, found | {"gap": gap.unique_name})

    def require_in_time(self) -> None:
        self.require(not self._gap.is_closed(self._records), "have begun the next loop")

    def require(self, is_true: bool, what_others_did: str) -> None:
        """The name is read last, since others do all such things once they have made the edit."""
        if not is_true and not self.is_made():
            raise InvalidArgument(
                f"the job has nothing of editing({self._name!r}), since other workers "
                f"{what_others_did}. Run it on every worker, under one name and between the same "
                "two loops"
            )

    def pin(self) -> bool:
        """Shows the weights that the edit begins from, or else gives True and newer ones.

        The worker has those from its loop's end, unless steps or edits have followed.
        """
        records, mirror = self._records, self._mirror
        mirror.freshen()
        with suppress(SnapshotLost):
            if self._has_beginning(pin_of(mirror)):
                return False
        mirror.show_newest()
        self._began_from = self._now(records.get(LAST_EDIT, pin_of(mirror)))
        return records.get(self.record, pin_of(mirror)) is not None

    def commit(self, state: Callable[[], list[Atom]], retries: dict[str, int]) -> None:
        """Does nothing if the job has the name. `state` gives the records that go with it."""
        records, pin = self._records, pin_of(self._mirror)
        if self.is_made():
            return
        changes = self._mirror.changes()
        value = {"gap": self._gap.unique_name, **retries, **self._began_from}
        record = records.atoms(self.record, value)

        def plan() -> list[Atom]:
            self.require_in_time()
            self.require(has_same_start(records, pin), "have replaced the starting weights")
            was_assigned = self._was_assigned_since(pin)
            if was_assigned or records.get(LAST_EDIT) != self._began_from["edit"]:
                is_apart = _are_unmoved(changes, pin, records)
                self.require(is_apart, "have changed the same weights meanwhile")
            mark = records.atoms(LAST_EDIT, new_mark())
            return [] if self.is_made() else [*changes, *state(), *record, *mark]

        names, watching = [self.record, LAST_EDIT], [self._gap.record, START, PLAIN_ASSIGNMENTS]
        conflict = records.change(names, plan, watching, no_step_since=pin.version)
        self.require(not conflict, "have trained meanwhile")

    def _has_beginning(self, pin: Pin) -> bool:
        records = self._records
        if pin.version < records.worker.rolled_back_at or records.get(self.record, pin):
            return False
        if not has_same_start(records, pin):
            return False
        now = self._now(records.get(LAST_EDIT))
        self._began_from = began_from = self.found() or now
        if began_from is now and self._was_assigned_since(pin):
            return False
        has_steps = began_from["step"] <= pin.version
        return bool(has_steps and began_from["edit"] == records.get(LAST_EDIT, pin))

    def _was_assigned_since(self, pin: Pin) -> bool:
        unassigned = Condition(self._records.since, pin.version, watched=[PLAIN_ASSIGNMENTS])
        return bool(self._records.assign([], unassigned).conflict)

    def _now(self, last_edit: int | None) -> dict[str, Any]:
        """Versions with the same last edit and the same last step have the same weights."""
        return {"edit": last_edit, "step": self._records.stepped_at()}


def has_same_start(records: Records, pin: Pin) -> bool:
    start = records.get(START)
    return start is not None and start == records.get(START, pin)


def _are_unmoved(atoms: list[Atom], pin: Pin, records: Records) -> bool:
    with records.snapshot() as newest:
        return all(np.array_equal(it.read(pin), it.read(newest)) for it in weights_in(atoms))


def new_mark() -> int:
    return 1 + secrets.randbits(62)


def pin_of(mirror: Mirror) -> Pin:
    assert mirror.pin is not None
    return mirror.pin
