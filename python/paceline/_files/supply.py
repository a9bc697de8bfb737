"""Keeps a pass supplied with its source's parts, and makes a loop wait when it has run dry."""

import math
import sys
import threading
import time
import weakref
from collections.abc import Iterable
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from typing import Protocol

from paceline._errands import LEAST_SECONDS, Patience
from paceline._errors import InvalidArgument, Unavailable
from paceline._files.options import FilePass
from paceline._files.source import Source
from paceline._files.survey import Exchange, Findings, Survey

_POLL_SECONDS = 0.5
_PEEK_SECONDS = 0.1
_SHARE_OF_TIME_TO_LOOK = 0.2  # While it waits. Listing a large folder takes seconds.
_LONGEST_NAP = 60.0
_SHARE_OF_WAIT_UNSEEN = 0.1
# A worker keeps its clock for so long, and starts with no less than all the files. So with little
# data, lockstep's rounds and a pass's size do not depend on how fast it is hashed.
_SECONDS_TO_HOLD_THE_CLOCK = 2.0
_TO_DECIDE = ". `paceline admit {0} FILE` trains it, and `paceline retire {0} FILE` gives it up"


class Member(Protocol):
    """What a pass over files needs of a worker."""

    @property
    def stopped(self) -> bool: ...

    @property
    def rolled_back_at(self) -> int: ...

    def paused(self, timeout: float | None = None) -> AbstractContextManager[None]: ...

    def _survey(self, name: str, fingerprint: str, timeout: float | None, request: str) -> str: ...


class _InTurn:
    """The loop may ask while its survey waits for the job. Both then end by the same timeout."""

    def __init__(self, exchange: Exchange) -> None:
        self._exchange, self._lock = exchange, threading.Lock()
        self._timed_out: Unavailable | None = None

    def __call__(self, request: str) -> str:
        earlier = self._timed_out
        with self._lock:
            if self._timed_out is not earlier:
                raise Unavailable(str(self._timed_out))
            try:
                return self._exchange(request)
            except Unavailable as error:
                self._timed_out = error
                raise


class Supply:
    def __init__(
        self, options: FilePass, source: Source, worker: Member, patience: Patience
    ) -> None:
        self._options, self._source, self._worker = options, source, worker
        self._patience, self._timeout = patience, patience.timeout
        self._survey: Survey | None = None
        self._halt: weakref.finalize[[], Supply] | None = None
        self._look_seconds = 0.0
        self._named_before: set[tuple[str, int]] | None = None  # As of its first survey.
        self._names_read = 0  # Of the survey's.
        self._has_told_of_wait = False
        self.bad: dict[str, str] = {}  # The files that this loop has named, with the causes.

    @property
    def findings(self) -> Findings:
        return Findings() if self._survey is None else self._survey.findings

    @property
    def is_current(self) -> bool:
        """A rollback forgets the files since its checkpoint, so they must be looked for again."""
        survey = self._survey
        return survey is not None and survey.rolled_back_at == self._worker.rolled_back_at

    @property
    def expects_more(self) -> bool:
        """Whether files that have been seen are yet to become parts."""
        survey = self._survey
        is_surveyed = survey is not None and survey.has_ended() and survey.error is None
        return not is_surveyed or not self.is_current or bool(self._source.unfinished)

    def look(self, lost: Iterable[bytes] = (), only_if_changed: bool = False) -> None:
        """Lists the source, and begins to tell the job of what is new."""
        is_current, rollback = self.is_current, self._worker.rolled_back_at
        earlier = self._survey
        self.close()
        began = time.monotonic()
        has_changed = self._patience.call(f"a listing of {self._source.place}", self._source.look)
        self._look_seconds = time.monotonic() - began
        for path, cause in self._source.troubles.items():
            self.name_bad(path, cause)
        if only_if_changed and is_current and not has_changed:
            self._survey = earlier
            return
        name, worker = self._options.name, self._worker
        exchange = partial(worker._survey, name, self._source.fingerprint, self._patience.seconds)
        survey = Survey(_InTurn(exchange), lambda: worker.rolled_back_at, rollback, lost)
        survey.start(self._source.survey)
        # A loop that is left by `break` is only dropped.
        self._survey, self._halt, self._names_read = survey, weakref.finalize(self, survey.halt), 0

    def await_items(self, beyond: int = -1, whole_survey: bool = False, idle: bool = False) -> None:
        """Until the pass has unsaved items and over `beyond` in all, or no more are coming.

        Raises Unavailable at the loop's timeout, and the survey goes on. A file's rest is no
        part of that time. In an `idle` loop, only the survey's silences are.
        """
        patience = math.inf if idle or self._timeout is None else self._timeout
        deadline = (began := time.monotonic()) + patience
        late_at, is_paused = began + _SECONDS_TO_HOLD_THE_CLOCK, False
        with ExitStack() as pause:
            while not self._worker.stopped:
                if not self.is_current:
                    self.look()
                    beyond = -1
                survey = self._survey
                assert survey is not None
                has_ended = survey.has_ended(min(_PEEK_SECONDS, deadline - time.monotonic()))
                self.check()
                silent_until = max(began, survey.heard_at) + self._patience.seconds + LEAST_SECONDS
                is_overdue = time.monotonic() > min(deadline, silent_until)
                is_late = time.monotonic() > late_at
                findings = survey.peek() if is_late and not has_ended else survey.findings
                has_items = findings.unsaved > 0 and findings.items > beyond
                # Parts of an earlier release have no files until the listing has been matched.
                may_begin = (
                    (is_late or is_overdue) and not whole_survey and not findings.is_upgrading
                )
                survey.is_urgent = not has_items
                if has_items and (has_ended or may_begin or survey.is_full):
                    return
                if has_ended and not self._source.unfinished:
                    return
                if is_overdue and not has_ended:
                    raise Unavailable(
                        f"pass '{self._options.name}' timed out while its files were being read. "
                        "The call can be repeated"
                    )
                if (is_late or has_ended) and not is_paused:
                    pause.enter_context(self._worker.paused(self._timeout))
                    is_paused = True
                if has_ended:
                    self._tell_of_wait()
                    self._nap()
                    self.look(only_if_changed=True)
                    self.peek()
                    deadline = time.monotonic() + patience

    def await_news(self, items: int, rest: int = 0) -> bool:
        """Waits as long as the pass's `wait` for new files, an `admit` or a rollback."""
        began = looked_at = time.monotonic()
        give_up = began + self._options.wait
        if self._worker.stopped or not self._options.wait:
            return False
        with self._worker.paused(self._timeout):
            while not self._worker.stopped and looked_at < give_up:
                self._nap()
                unseen = (looked_at - began) * _SHARE_OF_WAIT_UNSEEN
                due = min(looked_at + min(unseen, self._source.most_seconds_unseen), give_up)
                if (now := time.monotonic()) >= due:
                    self.look(only_if_changed=True)
                    looked_at = now
                self.peek()
                self.await_items(idle=True)
                if self.has_more_than(items, rest):
                    return True
        return False

    def has_more_than(self, items: int, rest: int = 0) -> bool:
        """Than a pass of so many items had when it was done, but for that `rest`."""
        return self.findings.unsaved > rest or self.findings.items > items

    def peek(self) -> None:
        if self._survey is not None:
            self._survey.peek()

    def check(self) -> None:
        """Names the files that the job has not taken, and raises what the survey has raised."""
        if (survey := self._survey) is None:
            return
        unread = survey.named[self._names_read :]
        if self._named_before is None:
            self._named_before = survey.named_before
        for named in unread:
            self._names_read += 1
            # What was unusable before this loop is tried again, and may have been mended.
            is_stale = named.is_unusable and named.key in (self._named_before or ())
            if not is_stale and not named.is_retired:
                self.name_bad(named.path, named.cause, is_set_aside=not named.is_unusable)
        if (error := survey.error) is None:
            return
        self.close()
        if isinstance(error, InvalidArgument) and "fingerprint differs" in str(error):
            raise InvalidArgument(
                f"pass '{self._options.name}' was begun with another shuffle, header or filter, "
                "and must keep them: a new name trains all files again"
            ) from None
        raise error

    def name_bad(self, file: str, cause: str, is_set_aside: bool = False) -> None:
        name = self._options.name
        if file not in self.bad:
            advice = _TO_DECIDE.format(name) if is_set_aside else ""
            log(f"pass '{name}' goes on without {file}, which {cause}{advice}")
        self.bad.setdefault(file, cause)

    def close(self) -> None:
        if self._halt is not None:
            self._halt()
        self._survey = self._halt = None

    def _nap(self) -> None:
        seconds = min(self._look_seconds / _SHARE_OF_TIME_TO_LOOK, _LONGEST_NAP)
        self._patience.sleep(max(_POLL_SECONDS, seconds))

    def _tell_of_wait(self) -> None:
        if not self._has_told_of_wait:
            path = self._source.unfinished[0]
            log(f"waiting for {path}, which may still be being written or moved")
        self._has_told_of_wait = True


def log(text: str) -> None:
    print(f"paceline: {text}", file=sys.stderr, flush=True)
