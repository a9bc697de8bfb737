"""Tells a worker that had no part in an overflowed step what the script did to its schedulers."""

import json
import logging
import time
from collections.abc import Sequence
from typing import NamedTuple

import paceline
from paceline._conditions import Condition, Conflict
from paceline._kept import Kept
from paceline.torch._followed import Followed
from paceline.torch._roll import Roll
from paceline.torch._schedule_records import Mark
from paceline.torch._stored import TABLE

_RECORD = "latest overflow"
_SECONDS_TO_WAIT = 120.0  # A script that keeps its iterator may never end its loop.
_SECONDS_BETWEEN_READS = 0.02
_READS_BETWEEN_ROLLS = 50


class _Note(NamedTuple):
    mark: list[int]  # Of the pass.
    clock: int
    worker: str
    places: dict[str, list[int]] | None  # Each scheduler's base and start afterwards, once known.


class Overflows:
    """A worker that overflows in lockstep notes that before its push, and the outcome after it."""

    def __init__(self, worker: paceline.Worker, observer: paceline.Observer) -> None:
        self._worker, self._observer, self._kept = worker, observer, Kept(TABLE)
        self._mark: list[int] = []
        self._clock = -1  # Of the latest step in this loop.
        self._before_gap: int | None = None  # The same, if it had missed steps before that one.
        self._owes_outcome = False

    def begin_loop(self, mark: Mark) -> None:
        self._mark, self._clock, self._before_gap, self._owes_outcome = list(mark), -1, None, False

    def announce(self, since: int, timeout: float | None) -> None:
        """The step in hand has overflowed."""
        note = _Note(self._mark, self._clock, self._worker.name, None)
        self._write(note, Condition(since, live=True, written=[_RECORD]), timeout)
        self._owes_outcome = True

    def begin_step(
        self, step: paceline.Step, followed: Sequence[Followed], timeout: float | None
    ) -> None:
        """The others may be about to tell the outcome, so the next step looks once more."""
        before, has_gap = self._before_gap, step.clock > self._clock + 1
        self._before_gap = self._clock if has_gap else None
        if step.bound == 0 and (has_gap or before is not None):
            note = self._missed(self._clock if before is None else before, timeout)
            _adopt(note, followed)
        self._clock = step.clock

    def tell(
        self, followed: Sequence[Followed], since: int, timeout: float | None, is_end: bool = False
    ) -> None:
        """At a loop's end, it also answers for an earlier launch under this name."""
        while self._owes_outcome or is_end:
            version = self._observer.read({}, timeout=timeout).version
            note = self._read(timeout)
            if note is None or note.worker != self._worker.name or note.places is not None:
                break
            note = note._replace(places={each.key: [each.base, each.start] for each in followed})
            condition = Condition(since, version, watched=[_RECORD])
            if self._write(note, condition, timeout) != Conflict.WRITTEN:
                break
        self._owes_outcome = False

    def await_outcome(self, followed: Sequence[Followed], timeout: float | None) -> None:
        """Of a finished pass's last steps, if this worker had no batch in them."""
        clock = self._clock if self._before_gap is None else self._before_gap
        patience = _SECONDS_TO_WAIT if timeout is None else min(timeout, _SECONDS_TO_WAIT)
        deadline, reads = time.monotonic() + patience, 0
        while (note := self._missed(clock, timeout)) and note.places is None:
            reads += 1
            if reads % _READS_BETWEEN_ROLLS == 0 and not self._is_connected(note.worker):
                break
            if time.monotonic() > deadline:
                logging.getLogger("paceline").warning(
                    "worker '%s' overflowed in the pass's last step, and has not ended its loop. "
                    "This worker's schedulers count that step",
                    note.worker,
                )
                break
            time.sleep(_SECONDS_BETWEEN_READS)
        _adopt(note, followed)

    def _missed(self, after: int, timeout: float | None) -> _Note | None:
        note = self._read(timeout)
        is_missed = note and note.clock > after and note.clock != self._clock
        return note if note and is_missed and note.worker != self._worker.name else None

    def _is_connected(self, name: str) -> bool:
        return Roll(self._worker, self._observer).has(name)

    def _read(self, timeout: float | None) -> _Note | None:
        """If it is of this pass."""
        found = self._kept.read(self._observer, [_RECORD], timeout=timeout)
        note = _Note(*json.loads(found[_RECORD])) if found else None
        return note if note and note.mark == self._mark else None

    def _write(self, note: _Note, condition: Condition, timeout: float | None) -> Conflict:
        record = {_RECORD: json.dumps(note).encode()}
        return self._kept.write(self._worker, record, condition, timeout).conflict


def _adopt(note: _Note | None, followed: Sequence[Followed]) -> None:
    places = (note and note.places) or {}
    for each in followed:
        if each.key in places and places[each.key][0] == each.base:
            each.start = max(each.start, places[each.key][1])
