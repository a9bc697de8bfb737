"""A rank's own source, whose state_dict() each step saves. See journal/stateful-sources.md."""

import base64
import hashlib
import logging
import re
import weakref
import zlib
from collections.abc import Iterator
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

from paceline._conditions import Atom, Condition
from paceline._errors import InvalidArgument
from paceline.torch.model.encoding import decode, encode, require_readable
from paceline.torch.state.course import Course

_CURSOR_BYTES, _TAG_BYTES = 16 * 1024, 16
_OWN = re.compile(rb"[0-9a-f]{16}x")  # A tag, and the first byte of zlib's.
# The tags of the loops that each worker has begun, with any optimizer.
_begun: weakref.WeakKeyDictionary[object, set[str]] = weakref.WeakKeyDictionary()


def is_stateful(batches: Any) -> bool:
    return hasattr(batches, "state_dict") and hasattr(batches, "load_state_dict")


def require_restorable(source: Any, course: Course) -> None:
    data = getattr(source, "dataset", None)
    if isinstance(data, IterableDataset) and not is_stateful(data):
        raise InvalidArgument(
            "give the IterableDataset state_dict() and load_state_dict(). Without them a "
            "StatefulDataLoader skips batches at its second restart"
        )
    if isinstance(data, IterableDataset) and getattr(source, "persistent_workers", False):
        raise InvalidArgument(
            "write persistent_workers=False. Otherwise a StatefulDataLoader over an "
            "IterableDataset loses what its workers have fetched ahead when its state is loaded"
        )
    if getattr(source, "num_workers", 0) and not getattr(source, "in_order", True):
        raise InvalidArgument("a loader's state is right only with in_order=True")
    if not course.records.worker._is_named:
        raise InvalidArgument(
            "a source's state is saved under its worker's name: write connect(name=f'rank{rank}')"
        )
    if course.rank is None and course.workers > 1:
        raise InvalidArgument(
            f"a source with state_dict() is one rank's own, and there are {course.workers} "
            "workers. Give each its Optimizer(..., rank=), or share a pass among them"
        )
    if (course.rank or 0) >= course.workers:
        raise InvalidArgument(
            f"nobody would wait for the batches of rank {course.rank}, since the script has "
            f"{course.workers} as its number of ranks. Say how many: Optimizer(..., workers=N)"
        )


def require_expected(course: Course) -> None:
    """A worker that the run's sources were not for must not pass over their finished epochs."""
    records, rank = course.records, course.rank or 0
    if (ranks := records.get(course.in_run("ranks with sources"))) is None:
        return
    first = records.get(course.in_run(f"worker with the sources of rank {rank}"))
    if rank >= ranks or first not in (None, records.worker.name):
        raise InvalidArgument(
            f"this run trains sources of its own on {ranks} ranks, and worker "
            f"{records.worker.name!r} is none of them. A restart needs the same connect(name=). "
            "Several workers each need Optimizer(..., rank=, workers=)"
        )


class Stateful(Iterator[tuple[Any, bytes]]):
    """One loop over it. Each batch comes with a cursor, which holds the state after that batch.

    A worker has one cursor, and may have several sources. So a record holds each source's state
    between loops, and another says which loop has the cursor.
    """

    def __init__(self, source: Any, course: Course, label: str, place: str) -> None:
        """`label` names the source, and `place` this loop."""
        self._source, self._label, self._place = source, label, place
        self._tag = hashlib.sha256(repr((label, place)).encode()).hexdigest()[:_TAG_BYTES]
        self._records, self._rank, self._ranks = course.records, course.rank or 0, course.workers
        self._worker, self._in_run = course.records.worker, course.in_run
        self._rollbacks = course.rollbacks
        self._state = f"state of {label} on rank {self._rank}"
        self._holder = f"holder of the cursor of {self._worker.name}"
        self._batches: Iterator[Any] = iter(())
        self._has_ended = self._has_failed = False
        self.is_resumed = False  # An earlier launch has saved steps of this loop.

    def begin(self) -> None:
        """Puts the source where its last saved step has left it."""
        records, first = self._records, self._saved_state()
        require_readable(f"the state of {self._label}", zlib.decompress(first))
        self._require_same_workers()
        self._has_ended = self._rank not in self.awaited_ranks()
        if self._has_ended:
            note = "rank %d has finished %s, so that loop trains nothing"
            logging.getLogger("paceline").warning(note, self._rank, self._place)
            return
        # Both are read before a write, which fails if a rollback has come between them.
        if (saved := records.get(self._state)) is None:
            self._require_no_other_cursor()
        cursor = self._worker.cursor or b""
        if (saved := self._take_cursor(cursor).get(self._state, saved)) is None:
            records.put(self._state, _as_text(first))
        else:
            self._source.load_state_dict(decode(zlib.decompress(base64.b64decode(saved))))
        self._rollbacks.open_source = self._label, self._has_begun_in_job
        has_step = cursor.startswith(self._tag.encode())
        begun = _begun.setdefault(self._worker, set())
        self.is_resumed = has_step and self._tag not in begun
        if not self.is_resumed:
            begun.add(self._tag)
        self._batches = iter(self._source) if has_step else _next_round_of(self._source)

    def __next__(self) -> tuple[Any, bytes]:
        had_failed, self._has_failed = self._has_failed, True
        if had_failed:  # It may have lost a batch, and a generator would seem to have run out.
            raise InvalidArgument(f"{self._label} has raised an error: begin another loop over it")
        try:
            drawn = next(self._batches), self._tag.encode() + self._saved_state()
        except StopIteration:
            self._has_failed = False
            raise
        self._has_failed = False
        return drawn

    def end(self) -> None:
        """Once all is saved. A source that has run out may be ready for its next epoch."""
        if not self._has_ended:
            state, end = _as_text(self._saved_state()), self._end_of(self._rank)
            self._put({self._state: state, end: True, self._holder: None})
            self._has_ended, self._rollbacks.open_source = True, None

    def awaited_ranks(self) -> list[int]:
        """Those that have yet to end this loop."""
        ended = self._records.get_each([self._end_of(it) for it in range(self._ranks)])
        return [it for it in range(self._ranks) if self._end_of(it) not in ended]

    def _require_same_workers(self) -> None:
        records, name = self._records, self._worker.name
        if (ranks := records.put_once(f"ranks of {self._label}", self._ranks)) != self._ranks:
            raise InvalidArgument(
                f"{self._label} began on {ranks} ranks, and this launch has {self._ranks}. Each "
                "has a place in its own data, so launch as many, or begin anew under another name"
            )
        first = records.put_once(f"worker of {self._label} on rank {self._rank}", name)
        if first != name:
            raise InvalidArgument(
                f"{self._label} is saved under worker {first!r}, and this is {name!r}. A restart "
                "needs the same connect(name=). Several workers need rank= and workers="
            )
        records.put_once(self._in_run("ranks with sources"), self._ranks)
        records.put_once(self._in_run(f"worker with the sources of rank {self._rank}"), name)

    def _require_no_other_cursor(self) -> None:
        """The loop will overwrite it. A script that has read it has put its source there."""
        bookmark = self._worker._bookmark
        if not bookmark.is_used and (cursor := bookmark._saved_cursor()) and not _OWN.match(cursor):
            raise InvalidArgument(
                f"worker {self._worker.name!r} has saved steps up to cursor {cursor!r:.200}, and "
                f"{self._label} would begin without it. For this launch, read worker.cursor and "
                "put the source there, or only read it if the source has other data"
            )

    def _has_begun_in_job(self) -> bool:
        found = self._records.get_each([self._holder, self._state])
        return self._state in found and (found.get(self._holder) or {}).get("tag") == self._tag

    def _take_cursor(self, cursor: bytes) -> dict[str, Any]:
        """An unfinished loop's state moves from the cursor to its record. Gives what it wrote."""
        last = self._records.get(self._holder)
        own = {"tag": self._tag, "state": self._state, "found": zlib.crc32(cursor)}
        written: dict[str, Any] = {self._holder: own}
        if last is not None and cursor.startswith(last["tag"].encode()):
            written[last["state"]] = _as_text(cursor[_TAG_BYTES:])
        elif last is not None and last["found"] != own["found"]:
            raise InvalidArgument(
                f"a step.push(cursor=) of worker {self._worker.name!r} has overwritten the "
                f"{last['state']}. Roll the job back, or begin anew under other names"
            )
        self._put(written)
        return written

    def _saved_state(self) -> bytes:
        state = zlib.compress(encode(self._source.state_dict()))
        if len(state) > _CURSOR_BYTES - _TAG_BYTES:
            raise InvalidArgument(
                f"the state of {self._label} has {len(state)} bytes, and a step saves "
                f"{_CURSOR_BYTES - _TAG_BYTES}. Keep a seed and a position in it, or write "
                "shared=True for a map-style data set"
            )
        return state

    def _put(self, values: dict[str, Any]) -> None:
        records = self._records
        atoms: list[Atom] = [it for each in values.items() for it in records.atoms(*each)]
        records.assign(atoms, Condition(records.since, written=list(values)))

    def _end_of(self, rank: int) -> str:
        return f"end of {self._label} in {self._place} on rank {rank}"


def _next_round_of(source: Any) -> Iterator[Any]:
    """A sampler that was saved at its end may first give the rest of that round, which is empty.

    torchdata's StatefulDistributedSampler does. Other sources may have empty rounds of their own.
    """
    is_empty = True
    for batch in source:
        is_empty = False
        yield batch
    has_sampler = isinstance(source, DataLoader) and not isinstance(source.dataset, IterableDataset)
    if is_empty and has_sampler:
        yield from source


def _as_text(state: bytes) -> str:
    return base64.b64encode(state).decode()
