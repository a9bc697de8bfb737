"""Hashes each file once, as it is trained, so that the job can tell later files from it.

A file's whole hash tells it from one with the same mark, and a table's head shows in a file that
repeats its rows. They reach the job with the next step, and in one listing in case that is dropped.
Later listings are again those of other workers.
"""

from collections import deque
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from threading import Event

from paceline._files.data_file import DataFile
from paceline._files.listing import Entry, Listing, describe, is_as_listed, part_of
from paceline._step import Step

# Such a file may be all trained in one step, which must then save its hash too.
_BYTES_HASHED_AT_ONCE = 4 << 20


class Digests:
    def __init__(self, listing: Listing) -> None:
        self._listing = listing
        self._thread: ThreadPoolExecutor | None = None
        self._stop = Event()
        self._started: deque[tuple[Entry, DataFile, Future[tuple[int, int]]]] = deque()
        self._listed: list[Entry] = []

    def start(self, file: DataFile) -> None:
        """Leaves out what is only the start or the rest of a file, as a growing log's lines are."""
        entry = self._listing.entries.get(file.path)
        if not (entry and entry.file is file and (file.sample or file.is_table)):
            return
        if file.size <= _BYTES_HASHED_AT_ONCE:
            (done := Future[tuple[int, int]]()).set_result(_hash(entry, file, self._stop))
            self._started.appendleft((entry, file, done))
        else:
            self._thread = self._thread or ThreadPoolExecutor(1, "paceline-digests")
            self._started.append((entry, file, self._thread.submit(_hash, entry, file, self._stop)))

    def report(self, step: Step) -> None:
        """Those that are ready. The worker may not live to list its files again."""
        while self._started and self._started[0][2].done():
            entry, file = self._finish_first()
            step._report_hashes(part_of(b"", entry, file))

    def wait(self) -> None:
        while self._started:
            self._finish_first()

    def _finish_first(self) -> tuple[Entry, DataFile]:
        entry, file, hashes = self._started.popleft()
        entry.whole, entry.head = hashes.result()
        entry.has_news = True
        return entry, file

    def make(self, entries: Iterable[Entry]) -> None:
        """For the job, which has asked. A file that fails leaves the listing."""
        for entry in entries:
            try:
                entry.whole = entry.whole or (entry.file.whole() if entry.file else 0)
                entry.has_news = True
            except FileNotFoundError:
                self._listing.forget(entry.found.path)
            except OSError as error:
                self._listing.note_unreachable(entry.found.path, describe(error))
        self._listing.refresh()

    def note_listed(self) -> None:
        self._listed = [entry for entry, _ in self._listing.files.values() if entry.has_news]

    def note_reported(self) -> None:
        for entry in self._listed:
            entry.has_news = False
        self._listed = []

    def close(self) -> None:
        self._stop.set()
        if self._thread is not None:
            self._thread.shutdown(cancel_futures=True)
        self._thread, self._stop, self._started = None, Event(), deque()


def _hash(entry: Entry, file: DataFile, stop: Event) -> tuple[int, int]:
    with suppress(OSError):
        hashes = file.whole(stop) if file.sample else 0, file.head(sum(file.sizes))
        if is_as_listed(entry):
            return hashes
    return 0, 0
