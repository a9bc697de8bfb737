"""The entries of a state_dict() that are no weights, beside the values that the job gave them.

An entry's record holds its value, or names the place of another record that does. That one has one
owner, the author, who changes it with its steps. Two workers that both take themselves for the
author thus spoil nothing.
"""

import itertools
import json
import time
from collections.abc import Callable, Collection, Mapping
from functools import cache
from typing import Any

import numpy as np
from torch import Tensor

import paceline
from paceline._conditions import Condition, Conflict
from paceline._errors import InvalidArgument
from paceline._kept import Kept, Reader
from paceline._packed import Keys
from paceline.torch._encoding import encode, is_cast_of
from paceline.torch._interrupts import to_the_end
from paceline.torch._slots import Entry, Slot
from paceline.torch._stored import TABLE
from paceline.torch._transfer import Floats, on_host

TOPIC = "entries"  # Of every write that says where an entry's value is.
_OWNERS = "owners"  # A record: for each entry, its places with their owners.
_BY = b">"  # No encoded value begins so.
_SMALL_BYTES = 2**18  # A larger entry is taken for a constant until it is seen to change.


def record_of(name: str, place: str | None = None) -> str:
    return f"entry\n{name}" if place is None else f"entry\n{name}\n{place}"


def value_of(reader: Reader, name: str) -> bytes:
    kept = Kept(TABLE)
    value = kept.read(reader, [record_of(name)])[record_of(name)]
    if value.startswith(_BY):
        (value,) = kept.read(reader, [record_of(name, value[1:].decode())]).values()
    return value


class Entries:
    def __init__(self, entries: Mapping[str, Entry]) -> None:
        self.all, self.kept = entries, Kept(TABLE)
        self.in_job: dict[str, bytes] = {}  # As last read or written.
        self.places: dict[str, str] = {}  # Of those that have an author.
        self.moved_at: float | None = None  # When another author was last seen at work.
        self.ticket: paceline.Ticket | None = None  # Of the last step that changed any.
        self.is_doomed = False  # The step in hand has changed some, and will be dropped.
        self.was_read_in_step = False
        self.at_push: dict[str, bytes] = {}  # This worker's changes, whether or not they count.
        self._owners: dict[str, dict[str, str]] = {}
        self._room: dict[str, int] = {}  # In rows, of the records that this worker has claimed.
        self._here: dict[str, bytes] = {}  # What counts as unchanged. It may have been cast.
        self._conceded: set[str] = set()
        self._resting: dict[str, object] = {}
        self._first_keys = Kept.first_keys([*map(record_of, entries), _OWNERS])
        self._first_rows: Floats | None = None

    @property
    def is_forgotten(self) -> bool:
        return len(self._here) < len(self.all)

    def keys(self) -> Keys:
        """What tells of all changes. Their rows go to read()."""
        if not self.all:
            return self._first_keys[:0]
        return np.concatenate([self._first_keys, self.kept.keys(self._followed().values())])

    def fill(self, reader: Reader, overwrite: bool = True) -> None:
        if self.all:
            to_the_end(self.read(reader, reader.read({TABLE: self.keys()})[TABLE], overwrite))

    def read(
        self, reader: Reader, rows: Floats, overwrite: bool, **options: Any
    ) -> Callable[[], None]:
        """Gives what loads others' writes, and only with `overwrite` in place of changes here."""
        if not self.all:
            return lambda: None
        self.was_read_in_step |= isinstance(reader, paceline.Step)
        # Equal lengths also mean that no other author is followed.
        is_as_before = self._first_rows is not None and np.array_equal(rows, self._first_rows)
        news = {} if is_as_before else self._read_news(reader, rows, options)
        news = {name: value for name, value in news.items() if value != self.in_job.get(name)}
        if any(name in self.in_job and name in self.places for name in news):
            self.moved_at = time.monotonic()
        names = news.keys() if overwrite else news.keys() | self._conceded
        # The author has made the same change in that step, so any since then builds on the job's.
        agreed = {name: it for name, it in news.items() if it == self.at_push.get(name)}
        names = names - agreed.keys()
        changed_here = cache(lambda: {} if overwrite else self._differing(names))

        def load() -> None:
            self.in_job |= news
            self.mark_synced(agreed)
            self._first_rows = rows[: len(self._first_keys)].copy()
            if names:
                self._restore(names - changed_here().keys())

        return load

    def forget(self) -> None:
        """The next read() gets everything again, and discards changes."""
        self.in_job, self.places, self._room, self._here, self._first_rows = {}, {}, {}, {}, None
        self.ticket, self.is_doomed, self.at_push = None, False, {}
        self._conceded.clear()

    def holds_dropped_step(self) -> bool:
        """Then the values here have changes that the job lacks, and no later ones may follow."""
        ticket = self.ticket
        return self.is_doomed or (ticket is not None and ticket._state(peek=True) == "dropped")

    def forget_if_dropped(self) -> None:
        if self.holds_dropped_step():
            self.forget()

    def owners_of(self, name: str) -> dict[str, str]:
        """By place. In release 0.3.0 a place had its owner's name."""
        present = {self.places[name]: self.places[name]} if name in self.places else {}
        return present | self._owners.get(name, {})

    def author_of(self, name: str) -> str | None:
        return self.owners_of(name)[self.places[name]] if name in self.places else None

    def has_room(self, name: str, value: bytes) -> bool:
        """Whether a step of this worker can push that value."""
        return name in self._room and self._rows_for(name, len(value)) <= self._room[name]

    def claim(
        self,
        worker: paceline.Worker,
        author: str,
        places: Mapping[str, str],
        room: Mapping[str, int],
        condition: Condition,
    ) -> Conflict:
        """Moves the job's values to these places, with room for so many bytes."""
        mine = {name: self.owners_of(name) | {place: author} for name, place in places.items()}
        records = {_OWNERS: json.dumps(self._owners | mine).encode()}
        records |= {record_of(name, place): self.in_job[name] for name, place in places.items()}
        records |= {record_of(name): _BY + place.encode() for name, place in places.items()}
        sizes = {record_of(name, place): room[name] for name, place in places.items()}
        conflict = self.kept.write(worker, records, condition, room=sizes).conflict
        if not conflict:
            self._owners |= mine
            self.places |= places
            self._room |= {name: self._rows_for(name, size) for name, size in room.items()}
            self._first_rows = None
        return conflict

    def changed(self, thorough: bool = False) -> dict[str, bytes]:
        resting = () if thorough else self._resting.items()
        skipped = {name for name, stamp in resting if stamp == _stamp(self.all[name])}
        changed = self._differing([name for name in self.all if name not in skipped])
        for name in changed:
            self._resting.pop(name, None)
        return changed

    def note_overwritten(self, values: Mapping[str, bytes]) -> None:
        """Their own records now hold them."""
        self.mark_synced(values)
        for name in values:
            self._first_rows = None
            self._room.pop(name, None)
            self.places.pop(name, None)

    def mark_synced(self, values: Mapping[str, bytes]) -> None:
        self.in_job |= values
        self._here |= values
        for name in values:
            self.at_push.pop(name, None)
        self._conceded.difference_update(values)

    def concede(self, values: Mapping[str, bytes]) -> None:
        """These changes give way to the job's values."""
        self._here |= values
        self._conceded.update(values)

    def _rows_for(self, name: str, size: int) -> int:
        return Kept.rows_for(record_of(name, self.places[name]), size)

    def _followed(self) -> dict[str, str]:
        others = (name for name in self.places if name not in self._room)
        return {name: record_of(name, self.places[name]) for name in others}

    def _read_news(self, reader: Reader, rows: Floats, options: Any) -> dict[str, bytes]:
        first_rows, before = rows[: len(self._first_keys)], self._followed()
        claims = {name: (self.places[name], self.author_of(name)) for name in self._room}
        records: dict[str, str | None] = {record_of(name): name for name in self.all}
        records[_OWNERS] = None
        if self._first_rows is not None:
            is_new = (first_rows != self._first_rows).any(1)
            records = dict(itertools.compress(records.items(), is_new))
        news, found = {}, self.kept.read(reader, records, **options)
        for record, name in records.items():
            if name is None:
                self._owners = json.loads(found.get(record, "{}"))
            elif (value := found.get(record)) is None:
                raise InvalidArgument(f"the job no longer has {name}: make a new optimizer")
            elif value.startswith(_BY):
                self.places[name] = value[1:].decode()
            else:
                self.places.pop(name, None)
                news[name] = value
        for name, claim in claims.items():
            if claim != (self.places.get(name), self.author_of(name)):
                del self._room[name]
        followed = self._followed()
        at_hand = (
            rows[len(first_rows) :] if list(followed.items()) == list(before.items()) else None
        )
        found = self.kept.read(reader, followed.values(), at_hand, **options)
        # Were an author named after the version that was read, the next read has its record.
        news |= {name: found[record] for name, record in followed.items() if record in found}
        return news

    def _restore(self, names: Collection[str]) -> None:
        for name, present in self._encoded(names).items():
            entry, value = self.all[name], self.in_job[name]
            self.at_push.pop(name, None)
            is_first = name not in self._here
            if present != value:
                entry.set(value)
                present = self._encoded([name])[name]
            self._here[name] = value if present == value else present
            self._conceded.discard(name)
            if name in self._resting or (is_first and len(value) > _SMALL_BYTES):
                self._resting[name] = _stamp(entry)

    def _differing(self, names: Collection[str]) -> dict[str, bytes]:
        now = self._encoded([name for name in names if name in self._here])
        for name in [name for name, value in now.items() if is_cast_of(value, self._here[name])]:
            self._here[name] = now[name]
        return {name: value for name, value in now.items() if value != self._here[name]}

    def _encoded(self, names: Collection[str]) -> dict[str, bytes]:
        values = {name: self.all[name].get() for name in names}
        tensors = {name: it for name, it in values.items() if isinstance(it, Tensor)}
        values |= zip(tensors, on_host(list(tensors.values())), strict=True)
        return {name: encode(value) for name, value in values.items()}


def _stamp(entry: Entry) -> object:
    """It changes with most writes to a buffer. Only a thorough look finds the others."""
    tensor = entry.get() if isinstance(entry, Slot) else None
    return None if tensor is None or tensor.is_inference() else (id(tensor), tensor._version)
