"""The table of names, in which a job keeps what is no step. See the package for its records."""

import json
import logging
import math
import secrets
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np

import paceline
from paceline._conditions import Assigned, Atom, Condition, Conflict, assign_if
from paceline._errors import InvalidArgument, RolledBack, Unavailable
from paceline._kept import Kept, Reader
from paceline._observer import Latest

TABLE = "paceline.names.v1"  # Its name has the version of its format.
START = "start"
LAST_EDIT = "last edit"  # A random number, which each edit draws anew.
ASSIGNMENTS = ""  # To watch this name is to watch Worker.assign.
_SECONDS_BETWEEN_NOTES = 10.0
_PART_BYTES = 2**26
_CLAIMED_BYTES = 2**20  # Of many workers with so much to write, only one sends it.
_LEASE_SECONDS, _LEASE_BYTES_PER_SECOND = (
    10.0,
    2**22,
)  # Then another tries, as the first may have given up.

Entries = dict[str, bytes]
Plan = Callable[[], list[Atom]]  # What to write, given what the job holds now. [] for nothing.


def new_mark() -> int:
    return 1 + secrets.randbits(62)


def wait_until(is_done: Callable[[], bool], what: str, timeout: float | None = None) -> None:
    began, noted = time.monotonic(), 0.0
    while not is_done():
        waited = time.monotonic() - began
        if timeout is not None and waited > timeout:
            raise Unavailable(f"gave up waiting for {what}")
        if waited > noted + _SECONDS_BETWEEN_NOTES:
            noted = waited
            logging.getLogger("paceline").warning("waiting for %s", what)
        time.sleep(min(0.01 + waited / 10, 1))


class _Dated:
    """A reader that notes the version of its first read, which later ones hold too."""

    def __init__(self, reader: Latest) -> None:
        self._reader, self.version = reader, 0

    def read(self, queries: Any, /, **options: Any) -> paceline.Read:
        read = self._reader.read(queries, **options)
        self.version = self.version or read.version
        return read


class Records:
    """A record is JSON. It may have entries too, which are bytes of any size."""

    def __init__(self, worker: paceline.Worker, observer: paceline.Observer) -> None:
        self.worker, self.observer, self._kept = worker, observer, Kept(TABLE)
        # A fleet changes a record all at once, and its observers would all dial that one's server.
        self._latest = Latest((worker._handle, worker._catalog))
        self.timeout: float | None = None  # Of each wait in the call that is under way.
        self.since = self.version()  # No write succeeds after a later rollback.
        self.was_rolled_back = False  # The script has been told so.
        # The holder of each awaited claim, and since when. It outlasts a wait that times out.
        self.claims_seen: dict[str, tuple[int, float]] = {}
        self._planned: dict[str, bytes | None] = {}  # What the plan that is running goes by.
        self._queued: list[Any] | None = None  # The changes of together().
        self._kept.declare(worker)

    def rolled_back(self, past: str) -> RolledBack:
        self.was_rolled_back, self.worker._bookmark.adapters_end = True, 0
        return RolledBack(
            f"the job was rolled back past {past}. Start the script again to go on from there"
        )

    @contextmanager
    def within(self, timeout: float | None) -> Iterator[None]:
        """One call of the script's. A refusal in it that a rollback has caused says so."""
        before, self.timeout = self.timeout, timeout
        try:
            yield
        except (InvalidArgument, KeyError):  # The second is of a table that the job's list lacks.
            self.assign([], Condition(self.since))
            raise
        finally:
            self.timeout = before

    @contextmanager
    def for_open_step(self, timeout: float | None) -> Iterator[None]:
        """A rollback only ends the block. It drops the step, and the loop judges it at the next."""
        was_told = self.was_rolled_back
        try:
            with self.within(timeout):
                yield
        except RolledBack:
            self.was_rolled_back = was_told

    def wait_until(self, is_done: Callable[[], bool], what: str, timeout: float | None) -> None:
        """For records that a rollback may undo, this worker's own among them."""

        def is_over() -> bool:
            if is_done():
                return True
            if self.worker.rolled_back_at > self.since:
                raise self.rolled_back("what this script has done")
            return False

        wait_until(is_over, what, timeout)

    def has_step(self) -> bool:
        return bool(self.assign([], Condition(self.since, untrained=True)).conflict)

    def stepped_at(self) -> int:
        """The version of the job's last step."""
        return self.assign([], Condition(self.since)).stepped_at

    def progress(self) -> list[int | None]:
        """It changes whenever the job takes a step or an edit."""
        return [self.stepped_at(), self.get(LAST_EDIT)]

    def version(self) -> int:
        return self.observer.read({}, timeout=self.timeout).version

    def snapshot(self) -> paceline.Snapshot:
        return self.observer._snapshot_of_worker(self.timeout)

    def is_connected(self, session: int) -> bool:
        return session == self.worker._session or self.worker._is_connected(session, self.timeout)

    def get(self, name: str, snapshot: Reader | None = None) -> Any:
        """None if the job has no such record."""
        is_known = snapshot is None and name in self._planned
        found = self._planned[name] if is_known else self._read(name, snapshot)
        return None if found is None else json.loads(found)

    def get_each(self, names: Collection[str]) -> dict[str, Any]:
        """Those of the records that the job has. They may be of different versions."""
        is_known = self._planned.keys() >= set(names)
        found = self._planned if is_known else self._read_each(names, self.observer)
        return {name: json.loads(it) for name in names if (it := found.get(name)) is not None}

    def entries(self, name: str, snapshot: Reader) -> Entries:
        sizes = self.get(f"entries of {name}", snapshot) or {}
        parts = range(-(-sum(sizes.values()) // _PART_BYTES))
        data = b"".join(self._read(f"part {it} of {name}", snapshot) or b"" for it in parts)
        ends = np.cumsum(list(sizes.values()), dtype=np.int64)
        return {key: data[end - sizes[key] : end] for key, end in zip(sizes, ends, strict=True)}

    def atoms(
        self, name: str, value: Any, entries: Mapping[str, bytes] | None = None
    ) -> list[Atom]:
        records = {name: json.dumps(value).encode()}
        if entries is not None:
            sizes = {key: len(it) for key, it in entries.items()}
            records[f"entries of {name}"] = json.dumps(sizes).encode()
            data = b"".join(entries.values())
            for part, start in enumerate(range(0, len(data), _PART_BYTES)):
                records[f"part {part} of {name}"] = data[start : start + _PART_BYTES]
        return [self._kept.atom(*it) for it in records.items()]

    def put(self, name: str, value: Any) -> None:
        """In place of any that the job has."""
        self.assign(self.atoms(name, value), Condition(self.since, written=[name]))

    def put_once(self, name: str, value: Any, check: Callable[[Any], object] = id) -> Any:
        """Gives the job's value, which is the first. `check` may refuse that."""
        first = None

        def plan() -> list[Atom]:
            nonlocal first
            found = self.get(name)
            first = json.loads(json.dumps(value)) if found is None else found
            check(first)
            return self.atoms(name, value) if found is None else []

        self.change([name], plan)
        return first

    @contextmanager
    def together(self) -> Iterator[None]:
        """The block's changes give no results, and are made at its end: all in one write."""
        queued = self._queued = []
        try:
            yield
        finally:
            self._queued = None
        names, watching = ([name for it in queued for name in it[at]] for at in (0, 2))
        if queued:
            self.change(names, lambda: [atom for it in queued for atom in it[1]()], watching)

    def change(
        self, names: Collection[str], plan: Plan, watching: Collection[str] = (), **more: Any
    ) -> Conflict:
        """Writes what `plan` gives, and plans again if a record that it goes by has changed.

        It may write the `names`, and read those and the `watching`, which all come in one read.
        `more` is for the Condition.
        """
        if self._queued is not None:
            self._queued.append((names, plan, watching))
            return Conflict.NONE
        claim, has_claim, overdue = Claim(self, min(names)), False, None
        try:
            while True:
                watched, reader = [*names, *watching], _Dated(self._latest)
                found = self._read_each(watched, reader)
                condition = Condition(self.since, reader.version or self.version(), watched=watched)
                try:
                    atoms = self._going_by({it: found.get(it) for it in watched}, plan)
                except InvalidArgument:  # It may have seen some records of a write, and not all.
                    if self.assign([], condition).conflict:
                        continue
                    raise
                if not atoms:
                    return Conflict.NONE
                if (size := _bytes_in(atoms)) >= _CLAIMED_BYTES and not has_claim:
                    if not (has_claim := claim.take(overdue)):
                        lease = _LEASE_SECONDS + size / _LEASE_BYTES_PER_SECOND
                        overdue = claim.await_release(lease)
                    continue  # The last holder may have done it all.
                conflict = self.assign(atoms, condition._replace(written=names, **more)).conflict
                if conflict != Conflict.WRITTEN:
                    return conflict
        finally:
            if has_claim:
                claim.release()

    def assign(self, atoms: list[Atom], condition: Condition) -> Assigned:
        assigned = assign_if(self.worker, atoms, condition, self.timeout)
        if assigned.conflict == Conflict.ROLLED_BACK:
            raise self.rolled_back("what this script has done")
        return assigned

    def _going_by(self, records: dict[str, bytes | None], plan: Plan) -> list[Atom]:
        try:
            self._planned = records
            return plan()
        finally:
            self._planned = {}

    def _read(self, name: str, snapshot: Reader | None) -> bytes | None:
        return self._read_each([name], snapshot or self.observer).get(name)

    def _read_each(self, names: Collection[str], reader: Reader) -> dict[str, bytes]:
        try:
            return self._kept.read(reader, names, timeout=self.timeout)
        except InvalidArgument:
            if TABLE in self.observer.tables(timeout=self.timeout):
                raise
            return {}  # A rollback has removed it.


class Claim:
    """One worker at a time holds it. It is free again once its holder is no longer connected."""

    def __init__(self, records: Records, name: str) -> None:
        self._records, self.record = records, f"claim {name}"

    def take(self, overdue: int | None = None) -> bool:
        """False if another worker holds it, unless that is the `overdue` session."""
        records, session = self._records, self._records.worker._session
        is_taken = False

        def plan() -> list[Atom]:
            nonlocal is_taken
            holder = records.get(self.record)
            is_taken = holder in (None, session, overdue) or not records.is_connected(holder)
            return records.atoms(self.record, session) if is_taken and holder != session else []

        records.change([self.record], plan)
        return is_taken

    def is_held(self) -> bool:
        return bool(self._records.get(self.record) == self._records.worker._session)

    def release(self) -> None:
        records = self._records

        def plan() -> list[Atom]:
            return records.atoms(self.record, None) if self.is_held() else []

        with suppress(RolledBack):
            records.change([self.record], plan, since=records.version())

    def await_release(self, lease: float = math.inf) -> int | None:
        """Gives the holder's session instead, if that has kept it for `lease` seconds."""
        records, seen = self._records, self._records.claims_seen

        def is_over() -> bool:
            holder, now = records.get(self.record), time.monotonic()
            if holder in (None, records.worker._session) or not records.is_connected(holder):
                seen.pop(self.record, None)
                return True
            if seen.setdefault(self.record, (holder, now))[0] != holder:
                seen[self.record] = holder, now
            return now - seen[self.record][1] > lease

        wait_until(is_over, f"another worker's {self.record}", records.timeout)
        return seen.pop(self.record)[0] if self.record in seen else None


def _bytes_in(atoms: list[Atom]) -> int:
    return sum(np.asarray(it[1] if isinstance(it, tuple) else it).nbytes for _, it in atoms)
