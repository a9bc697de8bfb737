"""Keeps a loop's edit from counting twice for a batch whose step is dropped and made again."""

from collections import deque
from typing import NamedTuple

import paceline
from paceline.torch._edit_log import Edit

_MOST_DROPPED = 64  # In a row, before the worker hears of it.


class _Made(NamedTuple):
    step: int
    ticket: paceline.Ticket  # Of that step.
    rolled_back_at: int
    in_job: Edit | None


class Redone:
    def __init__(self) -> None:
        self._steps = 0
        self._tickets: deque[paceline.Ticket] = deque(maxlen=_MOST_DROPPED)  # Of the latest.
        self._made: dict[tuple[str, int], _Made] = {}  # By line, and by turn there in a step.

    @property
    def latest(self) -> paceline.Ticket | None:
        return self._tickets[-1] if self._tickets else None

    def note_step(self, ticket: paceline.Ticket) -> None:
        self._steps += 1
        self._tickets.append(ticket)

    def is_due(self, edit: Edit, ticket: paceline.Ticket, rolled_back_at: int) -> bool:
        step = self._steps + (edit.clock is not None)
        turn = sum(line == edit.line and it.step == step for (line, _), it in self._made.items())
        before, in_job = self._made.get((edit.line, turn)), None
        if before and before.rolled_back_at == rolled_back_at and self._comes_again(before, step):
            in_job = before.in_job
        if in_job and (not in_job.footprints or _is_projection(edit, in_job)):
            in_job = None  # It must cover the step that is saved.
        # An edit that follows only some steps may not come again, so that one is written now.
        waits = before is not None and before.step == step - 1 and was_dropped(ticket)
        is_due = not (in_job or waits)
        self._made[edit.line, turn] = _Made(
            step, ticket, rolled_back_at, edit if is_due else in_job
        )
        return is_due

    def _comes_again(self, made: _Made, step: int) -> bool:
        """Whether its step was dropped, and so were all that have come between."""
        numbered = enumerate(self._tickets, self._steps + 1 - len(self._tickets))
        between = [it for number, it in numbered if made.step < number < step]
        return len(between) == step - made.step - 1 and all(
            map(was_dropped, [made.ticket, *between])
        )


def _is_projection(edit: Edit, earlier: Edit) -> bool:
    tables = edit.footprints
    return bool(tables) and all(edit.lands_as(earlier, it, for_sure=True) for it in tables)


def was_dropped(ticket: paceline.Ticket) -> bool:
    return ticket._was_dropped()
