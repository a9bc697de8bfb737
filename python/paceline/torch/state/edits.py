"""Writes what a block of the script has changed to the job."""

import hashlib
import secrets
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np

from paceline._conditions import Atom, Condition, Conflict, assign_if
from paceline._errors import InvalidArgument, SnapshotLost
from paceline._kept import Floats, Reader
from paceline.torch.model.mirror import Mirror
from paceline.torch.model.pin import Pin
from paceline.torch.state.records import LAST_EDIT, START, Records

_REPEATABLE = "latest repeatable edits"
_REPEATABLE_KEPT = 256


class Gap(NamedTuple):
    """The place between two loops. The first worker to begin the second closes it to edits."""

    name: str
    is_unique: bool  # Otherwise the next day's script has a gap of that name too.

    @property
    def record(self) -> str:
        return f"after {self.name}"

    @property
    def unique_name(self) -> str | None:
        return self.name if self.is_unique else None

    def close(self, records: Records) -> None:
        records.put(self.record, {"session": None if self.is_unique else records.worker._session})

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
            if self._has_beginning(_pin_of(mirror)):
                return False
        mirror.show_newest()
        self._began_from = self._now(records.get(LAST_EDIT, _pin_of(mirror)))
        return records.get(self.record, _pin_of(mirror)) is not None

    def commit(self, state: Callable[[], list[Atom]]) -> None:
        """Does nothing if the job has the name. `state` gives the records that go with it."""
        records, pin = self._records, _pin_of(self._mirror)
        if self.is_made():
            return
        changes = self._mirror.changes()
        record = records.atoms(self.record, {"gap": self._gap.unique_name, **self._began_from})

        def plan() -> list[Atom]:
            self.require_in_time()
            self.require(_has_same_start(records, pin), "have replaced the starting weights")
            if records.get(LAST_EDIT) != self._began_from["edit"]:
                is_apart = _are_unmoved(changes, pin, records)
                self.require(is_apart, "have changed the same weights meanwhile")
            return [] if self.is_made() else [*changes, *state(), *record, *_new_mark(records)]

        names = [self.record, LAST_EDIT]
        conflict = records.change(names, plan, [self._gap.record, START], no_step_since=pin.version)
        self.require(not conflict, "have trained meanwhile")

    def _has_beginning(self, pin: Pin) -> bool:
        records = self._records
        if pin.version < records.worker.rolled_back_at or records.get(self.record, pin):
            return False
        if not _has_same_start(records, pin):
            return False
        now = self._now(records.get(LAST_EDIT))
        self._began_from = began_from = self.found() or now
        has_steps = began_from["step"] <= pin.version
        return bool(has_steps and began_from["edit"] == records.get(LAST_EDIT, pin))

    def _now(self, last_edit: int | None) -> dict[str, Any]:
        """Versions with the same last edit and the same last step have the same weights."""
        return {"edit": last_edit, "step": self._records.stepped_at()}


class _Change(NamedTuple):
    """Of one table's weights."""

    table: str
    keys: Any  # None for a dense table.
    values: Floats

    def read(self, snapshot: Reader) -> Floats:
        return snapshot.read({self.table: self.keys})[self.table].reshape(self.values.shape)

    def atom(self, values: Floats) -> Atom:
        return self.table, values if self.keys is None else (self.keys, values)


def write_repeatable(records: Records, mirror: Mirror) -> bool:
    """Others' steps stay on top of it, and their edits wherever it changes nothing.

    False if the weights that the block began from have been rolled back or replaced.
    """
    seen, atoms = _pin_of(mirror), mirror.changes()
    since, exact = seen.version, [it for it in atoms if not _is_of_weights(it)]
    changes = list(_weights_in(atoms))
    pinned = [it.read(seen) for it in changes]
    is_changed = list(map(np.not_equal, (it.values for it in changes), pinned))
    is_of_weights = len(exact) == 1  # Every change comes with a stamp.
    digest = _digest(changes, pinned, records.get(LAST_EDIT, seen)) if atoms else 0
    while atoms:
        base = records.version()
        if not _has_same_start(records, _pin_of(mirror)):
            return False
        latest = records.get(_REPEATABLE) or []
        if is_of_weights and digest in latest:
            break  # Another worker has made it, and to make it again would undo the steps since.
        if records.get(LAST_EDIT) != records.get(LAST_EDIT, seen):
            seen = Pin(records.observer)
        before = [it.read(seen) for it in changes]
        after = list(map(np.where, is_changed, (it.values for it in changes), before))
        if is_of_weights and all(map(np.array_equal, before, after)):
            break  # Another worker has done the same.
        noted = records.atoms(_REPEATABLE, [*latest, digest][-_REPEATABLE_KEPT:])
        rest, topics = [*exact, *noted, *_new_mark(records)], [LAST_EDIT]
        condition = Condition(since, base, watched=[*topics, START], written=topics)
        whole = [*map(_Change.atom, changes, after), *rest]
        unstepped = condition._replace(no_step_since=seen.version)
        conflict = assign_if(records.worker, whole, unstepped).conflict
        if conflict == Conflict.TRAINED:
            added = [*map(_Change.atom, changes, map(np.subtract, after, before)), *rest]
            adding = condition._replace(added=[it.table for it in changes])
            conflict = assign_if(records.worker, added, adding).conflict
        if conflict != Conflict.WRITTEN:
            return not conflict
    return True


def _digest(changes: list[_Change], pinned: list[Floats], last_edit: int | None) -> int:
    """Workers get the same if they change the same values alike, after the same edit."""
    digest = hashlib.blake2b(str(last_edit).encode(), digest_size=8)
    for change, before in zip(changes, pinned, strict=True):
        digest.update(change.table.encode())
        for part in ([] if change.keys is None else change.keys, before, change.values):
            digest.update(np.asarray(part).tobytes())
    return int.from_bytes(digest.digest(), "little")


def _has_same_start(records: Records, pin: Pin) -> bool:
    start = records.get(START)
    return start is not None and start == records.get(START, pin)


def _are_unmoved(atoms: list[Atom], pin: Pin, records: Records) -> bool:
    with records.snapshot() as newest:
        return all(np.array_equal(it.read(pin), it.read(newest)) for it in _weights_in(atoms))


def _weights_in(atoms: list[Atom]) -> Iterator[_Change]:
    for table, update in filter(_is_of_weights, atoms):
        keys, values = update if isinstance(update, tuple) else (None, update)
        yield _Change(table, keys, values)


def _is_of_weights(atom: Atom) -> bool:
    """The others are records, which are written whole."""
    return not atom[0].startswith("paceline.")


def _new_mark(records: Records) -> list[Atom]:
    return records.atoms(LAST_EDIT, 1 + secrets.randbits(62))


def _pin_of(mirror: Mirror) -> Pin:
    assert mirror.pin is not None
    return mirror.pin
