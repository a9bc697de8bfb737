"""Joins the pass with the files that are there, takes batches, and waits for more files."""

import re
import sys
import time
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Protocol

from paceline import _native
from paceline._errors import InvalidArgument
from paceline._files.cutting import Cut, Cutter
from paceline._files.digests import Digests
from paceline._files.listing import QUIET_SECONDS, Entry, Listing, short
from paceline._files.options import FilePass
from paceline._files.table_logs import refuse_cleaned
from paceline._pass_loop import Begin, Feed, offer_at_least
from paceline._step import Step

_FORMAT = 1
_POLL_SECONDS = 0.5
# Claims ignore the ends of pieces, so each has a piece that another worker decodes too.
_PIECES_A_CLAIM = 4
_SECONDS_TO_SEE_A_COMMIT = 5.0  # That another worker has seen.
_LISTINGS_TO_CATCH_UP = 10  # New commits may keep coming, and never bring what is lacking.
_FAULTS_A_STEP = 64
_CAUSE_LETTERS = 200
_FOR_A_BUSY_LOG = (
    ". If it is a log that never rests, give the pass wait= to train its lines as they come, or "
    "only the rotated files"
)
_ASKED = re.compile(r"needs the whole hashes of the listed files ([\d,]+)$")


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
        self._per_step, self.step_examples = per_step, per_step * options.batch
        self._listing = Listing(options)
        self._cutter = Cutter(self._listing, options)
        self._digests = Digests(self._listing)
        self._entries: list[Entry] = []  # Those of `_parts`.
        self._joined: set[tuple[bytes, int]] = set()
        self._described: tuple[_native.Pass, _native.PassOptions] | None = None
        self._parts: _native.Handle | None = None
        self._batch_items = 0
        self._listed_after = worker.rolled_back_at
        self._has_trained = self._has_stepped = self._has_lost_a_file = False
        self._knows_kind = False  # The job has said whether the pass is over tables.
        self._taken = 0  # Items, by the open step.
        self._bad: dict[str, str] = {}  # The files that this loop has named, with the causes.
        # A table whose log was cleaned up, and the listing's items, until the pass has just those.
        self._unproved: tuple[Path, int] | None = None
        self._lacks_a_file = False
        self._short_listings = 0  # In a row.
        self._checked = self._listing.files

    def next_step(self, begin: Begin) -> Step | None:
        self._taken = 0
        while True:
            if self._lacks_a_file:
                self._catch_up()
            if self._has_lost_a_file:
                self._describe()
            current = self._listed_after == self._worker.rolled_back_at
            if current and (step := self._begin(begin)):
                self._has_stepped = True
                return step
            # This worker may see what another has set aside. Joining again offers it.
            again, self._has_stepped = self._has_stepped, False
            if not self._worker.stopped:
                self._digests.wait()
            if not self._has_news() and not (again and self._joined) and not self._await_work():
                self._explain_end()
                return None
            self._describe()

    def take(self, step: Step) -> Any | None:
        step._take(0)  # A step that never takes any uses all.
        if self._lacks_a_file:
            return None
        faults = 0
        while faults < _FAULTS_A_STEP:
            cut = self._cutter.cut(step)
            if self._has_unproved_file():
                self._lacks_a_file = True
                break
            if cut.needs_items and (cut.batch is not None or not cut.items):
                if self._offer(step, cut.items + self._batch_items) > cut.items:
                    continue
                if not cut.items or self._is_for_another(step, cut):
                    break
            if self._offer(step, cut.items) < cut.items:
                break  # The worker has lost its share, so this step will be dropped.
            self._use(step, cut)
            faults += len(cut.faults)
            if self._hands_out(cut):
                self._has_trained = True
                return cut.batch
        return None

    def extend(self, step: Step, timeout: float | None) -> None:
        self._offer(step, self._batch_items)

    def upcoming(self, step: Step, count: int) -> list[Any]:
        batches: list[Any] = []
        skip = 0
        while len(batches) < count and (cut := self._cutter.cut(step, skip)).items:
            batches += [cut.batch] if self._hands_out(cut) else []
            skip += cut.items
        return batches

    def may_grow(self) -> bool:
        return self._has_news() or bool(self._options.wait or self._listing.unfinished)

    def await_more(self) -> bool:
        if has_grown := self._has_news() or self._await_work():
            self._describe()
        return has_grown

    def begin_without_growing(self, begin: Begin) -> Step | None:
        return self._begin(begin)

    def close(self) -> None:
        self._cutter.close()
        self._digests.close()

    def _has_unproved_file(self) -> bool:
        """A search for another worker's file has listed more of a table whose log is cleaned up."""
        files = self._listing.files
        if files is self._checked:
            return False
        self._checked = files
        return any(
            entry.found.cleaned and (name, entry.copy) not in self._joined
            for name, (entry, _) in files.items()
        )

    def _catch_up(self) -> None:
        """The pass has a file that the listing lacks: a later one, or one that was rewritten."""
        if self._unproved and self._short_listings >= _LISTINGS_TO_CATCH_UP:
            refuse_cleaned(self._unproved[0])
        give_up = time.monotonic() + _SECONDS_TO_SEE_A_COMMIT
        with self._worker.paused(self._timeout):
            while self._unproved and not self._has_news() and not self._worker.stopped:
                if time.monotonic() > give_up:
                    refuse_cleaned(self._unproved[0])
                time.sleep(_POLL_SECONDS)
        self._describe()

    def _hands_out(self, cut: Cut) -> bool:
        return cut.batch is not None and (cut.is_whole or not self._options.drop_last)

    def _is_for_another(self, step: Step, cut: Cut) -> bool:
        """Claims of text end in mid-batch. If a step takes none of its items, they go to a worker
        that still has some, so only the last of them is left with a short batch."""
        if not isinstance(cut.batch, list):
            return False
        progress = step.pass_progress()
        unsaved = (progress.total - progress.trained) * self._per_step * self._batch_items
        return round(unsaved) > self._taken + cut.items

    def _offer(self, step: Step, items: int) -> int:
        return offer_at_least(step, self._taken + items, self._timeout) - self._taken

    def _use(self, step: Step, cut: Cut) -> None:
        step._take(cut.items)
        self._taken += cut.items
        for file in cut.begun:
            self._digests.start(file)
        self._digests.report(step)
        for fault in cut.faults:
            cause = short(fault.cause[:_CAUSE_LETTERS])
            step._set_aside(fault.begin, fault.end, cause, fault.damaged)
            self._name_bad(fault.file, fault.cause)
            # While the worker's listing has the file, the job would hand it out again.
            self._has_lost_a_file |= not fault.damaged
        self._cutter.look_ahead(step, 2 * self._per_step * self._batch_items)

    def _name_bad(self, file: str, cause: str) -> None:
        if file not in self._bad:
            _log(f"pass '{self._options.name}' goes on without {file}, which {cause}")
        self._bad.setdefault(file, cause)

    def _begin(self, begin: Begin) -> Step | None:
        while self._described:
            try:
                step = begin(*self._described)
            except InvalidArgument as error:
                self._answer(error)
            else:
                self._digests.note_reported()
                if step and self._unproved:
                    items = round(step.pass_progress().total * self.step_items)
                    self._lacks_a_file = items > self._unproved[1]
                    self._unproved = self._unproved if self._lacks_a_file else None
                self._short_listings = self._short_listings + 1 if self._lacks_a_file else 0
                return step
        return None

    def _answer(self, refusal: InvalidArgument) -> None:
        """Mends the listing, or raises."""
        if asked := _ASKED.search(str(refusal)):
            with self._worker.paused(self._timeout):
                self._digests.make(self._entries[int(place)] for place in asked[1].split(","))
            self._describe()
        elif "is over another kind of file" in str(refusal) and not self._knows_kind:
            self._listing.of_tables, self._knows_kind = str(refusal).endswith("Parquet"), True
            self._joined, self._described, self._batch_items = set(), None, 0
        elif "fingerprint differs" in str(refusal):
            raise InvalidArgument(
                f"pass '{self._options.name}' was begun with another shuffle or header, and must "
                "keep them: a new name trains all files again"
            ) from None
        else:
            raise refusal

    def _await_work(self) -> bool:
        """Waits for new files, or for a rollback that has undone the old ones."""
        give_up = time.monotonic() + self._options.wait
        tell = time.monotonic() + 2 * QUIET_SECONDS
        unfinished = self._listing.unfinished
        if self._worker.stopped or not (unfinished or self._options.wait):
            return False
        with self._worker.paused(self._timeout):
            while not self._worker.stopped and (unfinished or time.monotonic() < give_up):
                if unfinished and time.monotonic() > tell:
                    tell = float("inf")
                    advice = "" if self._options.wait else _FOR_A_BUSY_LOG
                    _log(
                        f"waiting for {unfinished[0]}, which is unreadable or still being "
                        f"written{advice}"
                    )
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
        for path, cause in self._listing.troubles.items():
            self._name_bad(str(path), cause)
        return not self._listed() <= self._joined

    def _listed(self) -> set[tuple[bytes, int]]:
        return {(name, entry.copy) for name, (entry, _) in self._listing.files.items()}

    def _describe(self) -> None:
        options, files = self._options, self._listing.files
        self._joined, self._has_lost_a_file = self._listed(), False
        self._cutter.forget_sources()
        sizes = [size for _, file in files.values() for size in file.sizes] or [1]
        cleaned = [entry.found.cleaned for entry, _ in files.values() if entry.found.cleaned]
        self._unproved, self._lacks_a_file = (cleaned[0], sum(sizes)) if cleaned else None, False
        piece_items = sum(size * size for size in sizes) // max(sum(sizes), 1)  # Of a typical item.
        self._batch_items = self._batch_items or self._cutter.estimate_batch_items()
        step_items = self.step_items = self._per_step * self._batch_items
        claim = max(_PIECES_A_CLAIM * piece_items, step_items)
        mark = f"files {_FORMAT} {options.shuffle} {bool(options.header)}".encode()
        self._digests.note_listed()
        self._parts = self._listing.to_c()
        self._entries = [files[name][0] for name in self._listing.in_order()]
        self._described = (
            _native.Pass(options.name.encode(), 0, step_items, claim),
            _native.PassOptions(
                mark, len(mark), None, max(piece_items, 2 * step_items), self._parts.pointer
            ),
        )

    def _explain_end(self) -> None:
        options, files = self._options, self._listing.files.values()
        if self._worker.stopped or self._has_trained:
            return
        good = sum(str(file.path) not in self._bad for _, file in files)
        if self._bad and not good:
            file, cause = next(iter(self._bad.items()))
            raise InvalidArgument(f"pass '{options.name}' can train no file: {file} {cause}")
        if not good and not self._described:
            raise InvalidArgument(f"pass '{options.name}' found no files in {options.files}")
        _log(
            f"pass '{options.name}' had nothing left for this worker: its {good} "
            "files are trained. Each epoch needs a name of its own"
        )


def _log(text: str) -> None:
    print(f"paceline: {text}", file=sys.stderr, flush=True)
