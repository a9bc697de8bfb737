"""The entries of a state_dict() that are no weights, beside the values that the job gave them.

An entry's record holds its value, or names its author: the one worker that changes it with its
steps, in a record of its own. Two workers that both take themselves for the author thus spoil
nothing.
"""

import time
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._kept import Kept, Reader
from paceline._packed import Packed
from paceline.torch._encoding import encode, is_cast_of
from paceline.torch._slots import Entry, Slot
from paceline.torch._stored import TABLE
from paceline.torch._transfer import Floats, on_host

_BY = b">"  # No encoded value begins so.
_SMALL_BYTES = 2**18  # A larger entry is taken for a constant until it is seen to change.


def record_of(name: str, author: str | None = None) -> str:
    return f"entry\n{name}" if author is None else f"entry\n{name}\n{author}"


def as_records(values: Mapping[str, bytes], author: str | None = None) -> dict[str, bytes]:
    """The records that give entries these values."""
    records = {record_of(name, author): value for name, value in values.items()}
    if author is not None:
        records |= dict.fromkeys(map(record_of, values), _BY + author.encode())
    return records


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
        self.authors: dict[str, str] = {}
        self.own: set[str] = set()  # Those whose author is this worker.
        self.moved_at: float | None = None  # When another author was last seen at work.
        self._here: dict[str, bytes] = {}  # What counts as unchanged. It may have been cast.
        self._conceded: set[str] = set()
        self._resting: dict[str, object] = {}
        self._first_keys = Kept.first_keys(map(record_of, entries))
        self._first_rows: Floats | None = None

    def query(self) -> Packed:
        """What tells of all changes. Its rows go to load()."""
        if not self.all:
            return Packed()
        keys = np.concatenate([self._first_keys, self.kept.keys(self._followed().values())])
        return Packed([TABLE], [len(keys)], keys)

    def fill(self, reader: Reader) -> None:
        if self.all:
            self.load(reader, reader.read(self.query())[TABLE], overwrite=True)

    def load(self, reader: Reader, rows: Floats, overwrite: bool, **options: Any) -> None:
        """Takes what others have written, and only with `overwrite` in place of changes here."""
        # Equal lengths also mean that no other author is followed.
        is_as_before = self._first_rows is not None and np.array_equal(rows, self._first_rows)
        news = {} if is_as_before else self._read_news(reader, rows, options)
        news = {name: value for name, value in news.items() if value != self.in_job.get(name)}
        if any(name in self.in_job and name in self.authors for name in news):
            self.moved_at = time.monotonic()
        self.in_job |= news
        names = news.keys() if overwrite else news.keys() | self._conceded
        if names:
            self._restore(names if overwrite else names - self._differing(names).keys())

    def forget(self) -> None:
        """The next load() reads everything again, and discards changes."""
        self.in_job, self.authors, self.own, self._here, self._first_rows = {}, {}, set(), {}, None
        self._conceded.clear()

    def changed(self, thorough: bool = False) -> dict[str, bytes]:
        resting = () if thorough else self._resting.items()
        skipped = {name for name, stamp in resting if stamp == _stamp(self.all[name])}
        changed = self._differing([name for name in self.all if name not in skipped])
        for name in changed:
            self._resting.pop(name, None)
        return changed

    def note_written(self, values: Mapping[str, bytes], author: str | None = None) -> None:
        """Of as_records(values, author)."""
        self.in_job |= values
        self._first_rows = None
        for name in values:
            self.own.discard(name)
            self.authors.pop(name, None)
        if author is not None:
            self.own.update(values)
            self.authors |= dict.fromkeys(values, author)

    def mark_synced(self, values: Mapping[str, bytes]) -> None:
        self.in_job |= values
        self._here |= values
        self._conceded.difference_update(values)

    def concede(self, values: Mapping[str, bytes]) -> None:
        """These changes give way to the job's values."""
        self._here |= values
        self._conceded.update(values)

    def _followed(self) -> dict[str, str]:
        others = (name for name in self.authors if name not in self.own)
        return {name: record_of(name, self.authors[name]) for name in others}

    def _read_news(self, reader: Reader, rows: Floats, options: Any) -> dict[str, bytes]:
        first_rows, before = rows[: len(self.all)], self._followed()
        names = list(self.all)
        if self._first_rows is not None:
            names = [names[at] for at in np.flatnonzero((first_rows != self._first_rows).any(1))]
        news, found = {}, self.kept.read(reader, map(record_of, names), **options)
        for name in names:
            if (value := found.get(record_of(name))) is None:
                raise InvalidArgument(f"the job no longer has {name}: make a new optimizer")
            author = value[1:].decode() if value.startswith(_BY) else None
            if author != self.authors.pop(name, None):
                self.own.discard(name)
            if author is None:
                news[name] = value
            else:
                self.authors[name] = author
        followed = self._followed()
        at_hand = rows[len(self.all) :] if list(followed.items()) == list(before.items()) else None
        found = self.kept.read(reader, followed.values(), at_hand, **options)
        # Were an author named after the version that was read, the next read has its record.
        news |= {name: found[record] for name, record in followed.items() if record in found}
        self._first_rows = first_rows.copy()
        return news

    def _restore(self, names: Collection[str]) -> None:
        for name, present in self._encoded(names).items():
            entry, value = self.all[name], self.in_job[name]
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
