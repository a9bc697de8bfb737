"""Keeps a worker from a barrier, or from ending well, while a dropped step is not repeated."""

from collections import deque
from collections.abc import Callable

from paceline._errors import PushRefused, StepDropped, Stopped
from paceline._step import Step, Ticket


class LoopSteps:
    """The tickets that were not known to be saved when their loops last went on."""

    def __init__(self) -> None:
        self._tickets: dict[str, deque[Ticket]] = {}  # By pass.
        self._own: deque[Ticket] = deque()  # Of the script's own batches.

    def begin_in_pass(self, name: str, begin_step: Callable[[], Step | None]) -> Step | None:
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

    def begin_own(self, begin_step: Callable[[], Step | None]) -> Step | None:
        """A drop is seen once its batches are handed out again."""
        own = self._own
        while own and own[0]._fate() != "pending" and not own[0]._is_unseen_drop():
            own.popleft()
        if (step := begin_step()) is not None:
            own.append(step._ticket)
        return step

    def require_saved(self, timeout: float | None) -> None:
        """Before a barrier, which would open without a left loop's dropped step. It raises once."""
        left = (it for it in (self._own, *self._tickets.values()) if it and it[-1]._ends_loop)
        tickets = [it for each in left for it in each]
        for ticket in (it for it in tickets if it._fate() == "pending"):
            ticket._settle(timeout)
        if [it.state for it in tickets if it._is_unseen_drop()]:
            raise StepDropped(
                "a step was dropped, and its loop has not repeated it, so the barrier would open "
                "without it. Go on with that loop first, or call barrier() again to do without"
            )

    def require_no_unseen_drop(self) -> None:
        """Of a pass, at the worker's end. It raises once."""
        by_name, self._tickets = self._tickets, {}
        for name, tickets in by_name.items():
            if any(it._is_unseen_drop() for it in tickets):
                raise StepDropped(
                    f"a step of pass '{name}' was dropped, and the loop was left before it could "
                    "go on. Its items are back in the pass, and are trained only if a worker goes "
                    "on with that. Catch this error if one does. The worker is closed"
                )
