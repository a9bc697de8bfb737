"""Joins the pass with the files that are there, cuts batches, and waits for more files."""

import itertools
import sys
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from paceline import _native
from paceline._errors import Error, InvalidArgument
from paceline._files.formats import DataFile
from paceline._files.listing import QUIET_SECONDS, Listing
from paceline._files.options import FilePass
from paceline._files.pieces import Pieces, Stretch
from paceline._pass_loop import Begin, Feed
from paceline._step import Step

_FORMAT = 1
_POLL_SECONDS = 0.5
_SECONDS_TO_SEE_A_FILE = 60  # As long as NFS may keep an old listing.
# Claims ignore the ends of pieces, so each has a piece that another worker decodes too.
_PIECES_A_CLAIM = 4
_ALL = 2**63


class Member(Protocol):
    """What the feed needs of a worker."""

    @property
    def stopped(self) -> bool: ...

    @property
    def rolled_back_at(self) -> int: ...

    def paused(self, timeout: float | None = None) -> AbstractContextManager[None]: ...


class FileFeed(Feed):
    def __init__(
        self, options: FilePass, worker: Member, per_step: int, timeout: float | None
    ) -> None:
        self._options, self._worker, self._timeout = options, worker, timeout
        self._per_step = per_step
        self._listing = Listing(options)
        self._pieces = Pieces(options.shuffle)
        self._joined: set[bytes] = set()
        self._described: tuple[_native.Pass, _native.PassOptions] | None = None
        self._parts: _native.Handle | None = None
        self._batch_items = 0
        self._listed_after = worker.rolled_back_at
        self._has_trained = False

    def next_step(self, begin: Begin) -> Step | None:
        while True:
            current = self._listed_after == self._worker.rolled_back_at
            if current and self._described and (step := self._begin(begin, *self._described)):
                return step
            if not self._await_work():
                self._explain_end()
                return None
            self._describe()

    def take(self, step: Step) -> Any | None:
        while (items := self._measure(self._held(step))) > 0:
            if items > self._batch_items:
                step._extend(items - self._batch_items, self._timeout)
            if not (taken := list(self._stretches(step, step._take(items)))):
                break
            batch = self._gather(taken)
            self._pieces.keep_only(self._soon(step))
            if len(batch) > 0:
                self._has_trained = True
                return batch
        return None

    def extend(self, step: Step, timeout: float | None) -> None:
        step._extend(self._batch_items, timeout)

    def upcoming(self, step: Step, count: int) -> list[Any]:
        batches: list[Any] = []
        skip = 0
        while len(batches) < count and (items := self._measure(self._held(step, skip))) > 0:
            batches.append(self._gather(list(self._held(step, skip, items))))
            skip += items
        return [batch for batch in batches if len(batch) > 0]

    def close(self) -> None:
        self._pieces.close()

    def _begin(self, begin: Begin, *described: Any) -> Step | None:
        try:
            return begin(*described)
        except InvalidArgument as error:
            if "fingerprint differs" not in str(error):
                raise
            raise InvalidArgument(
                f"pass '{self._options.name}' was begun with another shuffle or header, and must "
                "keep them: a new name trains all files again"
            ) from None

    def _await_work(self) -> bool:
        """Waits for new files, or for a rollback that has undone the old ones."""
        if self._has_news():
            return True
        give_up = time.monotonic() + self._options.wait
        tell = time.monotonic() + 2 * QUIET_SECONDS
        unfinished = self._listing.unfinished
        if self._worker.stopped or not (unfinished or self._options.wait):
            return False
        with self._worker.paused(self._timeout):
            while not self._worker.stopped and (unfinished or time.monotonic() < give_up):
                if unfinished and time.monotonic() > tell:
                    tell = float("inf")
                    _log(f"waiting for {unfinished[0]}, which is unreadable or still being written")
                time.sleep(_POLL_SECONDS)
                if self._has_news():
                    return True
                unfinished = self._listing.unfinished
        return False

    def _has_news(self) -> bool:
        if self._worker.stopped:
            return False
        # A rollback forgets the files since its checkpoint. Those that are gone must not come back.
        if (rollback := self._worker.rolled_back_at) != self._listed_after:
            self._listed_after, self._joined, self._described = rollback, set(), None
        self._listing.refresh()
        return not self._listing.files.keys() <= self._joined

    def _describe(self) -> None:
        options, files = self._options, self._listing.files
        self._joined = set(files)
        sizes = [size for file in files.values() for size in file.sizes] or [1]
        piece_items = sum(size * size for size in sizes) // max(sum(sizes), 1)  # Of a typical item.
        self._batch_items = self._batch_items or self._estimate_batch_items()
        step_items = self._per_step * self._batch_items
        claim = max(_PIECES_A_CLAIM * piece_items, step_items)
        mark = f"files {_FORMAT} {options.shuffle} {bool(options.header)}".encode()
        self._parts = self._listing.to_c()
        self._described = (
            _native.Pass(options.name.encode(), 0, step_items, claim),
            _native.PassOptions(
                mark, len(mark), None, max(piece_items, 2 * step_items), self._parts.pointer
            ),
        )

    def _estimate_batch_items(self) -> int:
        name, file = max(self._listing.files.items(), key=lambda named: sum(named[1].sizes))
        if file.is_table or not file.sizes:
            return self._options.batch
        examples = len(self._pieces.examples(Stretch(name, file, 0, 0, 0)))
        return max(self._options.batch * file.sizes[0] // max(examples, 1), 1)

    def _explain_end(self) -> None:
        options = self._options
        if self._worker.stopped or self._has_trained:
            return
        if not self._joined:
            raise InvalidArgument(f"pass '{options.name}' found no files in {options.files}")
        _log(
            f"pass '{options.name}' had nothing left for this worker: its {len(self._joined)} "
            "files are trained. Each epoch needs a name of its own"
        )

    def _held(self, step: Step, skip: int = 0, count: int = _ALL) -> Iterator[Stretch]:
        """The items that the worker holds and has not taken."""
        return self._stretches(step, step._upcoming(min(skip + count, _ALL)), skip)

    def _stretches(self, step: Step, ranges: NDArray[np.int64], skip: int = 0) -> Iterator[Stretch]:
        for first, end in ranges.tolist():
            begin, skip = first + skip, max(skip - (end - first), 0)
            while begin < end:
                part = step._part_at(begin)
                name, start, stop = part.name, part.first, min(end, part.first + part.items)
                file = self._file(name)
                yield from self._pieces.stretches(name, file, begin - start, stop - start)
                begin = stop

    def _file(self, name: bytes) -> DataFile:
        """Another worker may have seen it first."""
        give_up = time.monotonic() + min(self._timeout or _ALL, _SECONDS_TO_SEE_A_FILE)
        for attempt in itertools.count():
            if name in self._listing.files or time.monotonic() > give_up:
                break
            time.sleep(_POLL_SECONDS if attempt else 0)
            self._listing.refresh()
        if name in self._listing.files:
            return self._listing.files[name]
        raise Error(
            f"pass '{self._options.name}' has untrained examples in a file "
            f"{name.decode().rsplit('#', 2)[0]!r} that is gone or changed, or is not in "
            f"{self._options.files}: put it back, or give the pass a new name"
        )

    def _measure(self, stretches: Iterator[Stretch]) -> int:
        """How many items hold the first batch. An item with more examples than that is one."""
        items, room = 0, self._options.batch
        for stretch in stretches:
            count = len(self._pieces.examples(stretch))
            first = stretch.examples_before(stretch.begin, count)
            inside = stretch.examples_before(stretch.end, count) - first
            if inside > room:
                return max(items + stretch.item_of(first + room, count) - stretch.begin, 1)
            items, room = items + stretch.end - stretch.begin, room - inside
            if room == 0:
                break
        return items

    def _gather(self, stretches: list[Stretch]) -> Any:
        slices = []
        for stretch in stretches:
            examples = self._pieces.examples(stretch)
            begin, end = (
                stretch.examples_before(item, len(examples))
                for item in (stretch.begin, stretch.end)
            )
            slices.append(examples[begin:end])
        return stretches[0].file.join(slices)

    def _soon(self, step: Step) -> Iterator[Stretch]:
        """The piece in use and the next, or more if the next step needs them."""
        items = 0
        for count, stretch in enumerate(self._held(step)):
            if count >= 2 and items >= 2 * self._per_step * self._batch_items:
                return
            items += stretch.end - stretch.begin
            yield stretch


def _log(text: str) -> None:
    print(f"paceline: {text}", file=sys.stderr, flush=True)
