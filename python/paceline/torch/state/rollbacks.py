"""Whether a script can go on after a rollback."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

import paceline
from paceline import _unsaved
from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument, RolledBack
from paceline._records import Records


@contextmanager
def blaming_new_rollback(worker: paceline.Worker) -> Iterator[None]:
    """For a first look at the job's tables, before there are records to go by."""
    since = worker.rolled_back_at
    try:
        yield
    except InvalidArgument as error:
        if assign_if(worker, [], Condition(since)).conflict:
            raise RolledBack("the job was rolled back meanwhile: start the script again") from error
        raise


class Rollbacks:
    """A script cannot go back, so the job must still have the last thing that it has finished."""

    def __init__(self, records: Records) -> None:
        self._records, self.worker = records, records.worker
        self._last = "the start"
        self._is_in_job: Callable[[], bool] = lambda: True
        self._trained_below = 0
        self._last_pass: tuple[str, int] | None = None  # With the items that were saved at its end.
        self._last_push: int | None = None  # Its clock, until its loop's steps are noted.
        # A stateful source whose loop has not ended, and whether the job knows that it has begun.
        self.open_source: tuple[str, Callable[[], bool]] | None = None
        self.open_limit: str | None = None  # The record of where the loop under way ends.
        _unsaved.watch(self)
        self.worker._adapters_check = partial(self.settle, True)

    def note_finished(self, what: str, is_in_job: Callable[[], bool]) -> None:
        self._last, self._is_in_job = what, is_in_job

    def note_record(self, what: str, name: str) -> None:
        self.note_finished(what, lambda: self._records.get(name) is not None)

    def note_pass(self, name: str) -> None:
        """Before note_steps. Its last steps may have been other workers', or all of them."""
        self._last_pass = name, self.worker._saved_of(name, self._records.timeout)

    def note_push(self, clock: int | None) -> None:
        """None once a loop has said that its steps are undone."""
        self._last_push = clock
        self.worker._bookmark.adapters_end = 0 if clock is None else clock + 1

    def note_steps(self) -> None:
        """Of a loop that is over. They stand for it, since its batches may have no name."""
        trained_below = self.worker._bookmark.position().trained_below
        self.require_none("the end of this script's last loop")
        self._trained_below = self.worker._bookmark.adapters_end = trained_below
        self._last_push = self.open_limit = None

    def follow(self) -> None:
        """Raises RolledBack, now and from now on, if a rollback has gone too far."""
        position = self.worker._bookmark.position()
        if position.rollback <= self._records.since:
            return
        if self.worker._bookmark.history.is_any_undone([self._trained_below], since=0):
            raise self._records.rolled_back("the end of this script's last loop")
        if self._last_pass is not None:
            name, saved = self._last_pass
            if self.worker._saved_of(name, self._records.timeout) < saved:
                raise self._records.rolled_back(f"the end of pass {name!r}")
        if not self._is_in_job():
            raise self._records.rolled_back(self._last)
        if self.open_source is not None and not self.open_source[1]():
            raise self._records.rolled_back(f"the beginning of the loop over {self.open_source[0]}")
        if self.open_limit is not None and self._records.get(self.open_limit) is None:
            raise self._records.rolled_back(f"the {self.open_limit}")
        self._records.since = position.rollback

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        """A script must not end well if its last steps are undone, and it has not been told."""
        if is_leaving and not self._records.was_rolled_back:
            if self._last_push is not None:  # Its loop was left early.
                self._trained_below = self._last_push + 1
            with self._records.within(timeout):
                self.follow()

    def require_none(self, place: str) -> None:
        """For where no record could show what a rollback has undone."""
        if self.worker.rolled_back_at > self._records.since:
            self.note_finished(place, lambda: False)
            raise self._records.rolled_back(place)
