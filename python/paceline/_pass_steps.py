"""Keeps a worker from ending well if it has left a pass without knowing that a step was dropped."""

from collections import deque
from collections.abc import Callable

from paceline._errors import PushRefused, StepDropped, Stopped
from paceline._step import Step, Ticket


class PassSteps:
    """By pass, the tickets that were pending when its loop last went on."""

    def __init__(self) -> None:
        self._tickets: dict[str, deque[Ticket]] = {}

    def begin(self, name: str, begin_step: Callable[[], Step | None]) -> Step | None:
        """Once the loop has gone on, the items of the steps dropped so far are the pass's care."""
        tickets = self._tickets.setdefault(name, deque())
        try:
            step = begin_step()
        except (PushRefused, Stopped):  # The one tells of the drops, and the other excuses them.
            tickets.clear()
            raise
        if step is None:
            del self._tickets[name]
            return None
        while tickets and tickets[0]._fate() != "pending":
            tickets.popleft()
        tickets.append(step._ticket)
        return step

    def require_no_unseen_drop(self) -> None:
        """It raises once."""
        by_name, self._tickets = self._tickets, {}
        for name, tickets in by_name.items():
            if any(it._is_unseen_drop() for it in tickets):
                raise StepDropped(
                    f"a step of pass '{name}' was dropped, and the loop was left before it could "
                    "go on. Its items are back in the pass, and are trained only if a worker goes "
                    "on with that. Catch this error if one does. The worker is closed"
                )
