"""Keeps a loop's edit from counting twice for a batch whose step is dropped and made again."""

from collections import Counter
from typing import NamedTuple

import paceline


class _Made(NamedTuple):
    ticket: paceline.Ticket  # Of the step that it belongs to.
    rolled_back_at: int
    is_in_job: bool


class Redone:
    def __init__(self) -> None:
        self._step = 0
        self._now: dict[tuple[str, int], _Made] = {}
        self._before: dict[tuple[str, int], _Made] = {}  # For the step before.

    def is_due(self, line: str, step: int, ticket: paceline.Ticket, rolled_back_at: int) -> bool:
        """`step` counts the worker's steps."""
        if step != self._step:
            self._before = self._now if step == self._step + 1 else {}
            self._step, self._now = step, {}
        place = line, Counter(it for it, _ in self._now)[line]
        before = self._before.get(place)
        is_in_job = bool(
            before
            and before.is_in_job
            and before.rolled_back_at == rolled_back_at
            and _was_dropped(before.ticket)
        )
        # An edit that follows only some steps may not come again, so that one is written now.
        comes_again = before is not None and _was_dropped(ticket)
        self._now[place] = _Made(ticket, rolled_back_at, is_in_job or not comes_again)
        return not (is_in_job or comes_again)


def _was_dropped(ticket: paceline.Ticket) -> bool:
    return ticket._was_dropped()
