"""What Optimizer.steps gives."""

import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

from paceline._errors import PushRefused, Unavailable
from paceline.torch.loop.loop import Loop
from paceline.torch.loop.plan import Plan
from paceline.torch.tables.intercept import uncompiled

Begin = Callable[[Plan, bool], Loop]


class Batches:
    """Can take a DataLoader's place: it has its length and attributes, and serves many epochs."""

    def __init__(self, plan: Plan, begin: Begin, check: Callable[[], None]) -> None:
        self._plan, self._begin, self._check = plan, begin, check
        self._was_counted = False
        self._begun_by_next: Iterator[Any] | None = None
        self._waiting: list[Loop] = []  # After an error that invites another try.

    def __iter__(self) -> Iterator[Any]:
        if self._begun_by_next is not None:
            return self._begun_by_next
        plan, begin, was_counted = self._plan, self._begin, self._was_counted
        return _Run(lambda: begin(plan, was_counted), self._check, self._waiting)

    def __next__(self) -> Any:
        self._begun_by_next = iter(self)
        return next(self._begun_by_next)

    def __len__(self) -> int:
        if self._plan.micro_batches is not None:
            raise TypeError("with micro_batches, the number of steps is not known beforehand")
        self._was_counted = True
        return len(self._plan.batches)

    def __bool__(self) -> bool:
        return True

    def __getattr__(self, name: str) -> Any:
        if name == "_plan":  # Of a copy that is yet to be filled.
            raise AttributeError(name)
        return getattr(self._plan.batches, name)


class _Run(Iterator[Any]):
    """The script's hold on a loop, which begins with the first next(). Letting go ends the loop.

    That only ends it sooner: the next loop, edit or epoch's end would do the same.
    """

    def __init__(self, begin: Callable[[], Loop], check: Callable[[], None], waiting: list[Loop]):
        self._begin, self._check, self._waiting = begin, check, waiting
        self._loop: Loop | None = None
        self._process = os.getpid()

    @uncompiled
    def __next__(self) -> Any:
        self._check()
        if self._loop is None:
            waiting = self._waiting.pop() if self._waiting else None
            self._loop = self._begin() if waiting is None or waiting.is_closed else waiting
        try:
            return next(self._loop)
        except (Unavailable, PushRefused):  # This iterator or a new `for` goes on with it.
            self._waiting[:], self._loop = [self._loop], None
            raise

    def close(self) -> None:
        """As a `break`, for an iterator that is kept in a variable."""
        if self._loop is not None:
            self._loop.close()

    def __del__(self, finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        if not finalizing() and self._process == os.getpid():
            self.close()
