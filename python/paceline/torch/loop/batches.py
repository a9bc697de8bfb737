"""What Optimizer.steps gives."""

import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

from paceline.torch.loop.loop import Loop
from paceline.torch.loop.plan import Plan
from paceline.torch.state.breaks import is_at_break
from paceline.torch.tables.intercept import uncompiled

Begin = Callable[[Plan, bool], Loop]


class Batches:
    """Can take a DataLoader's place: it has its length and attributes, and serves many epochs."""

    def __init__(self, plan: Plan, begin: Begin, check: Callable[[], None]) -> None:
        self._plan, self._begin, self._check = plan, begin, check
        self._lengths: set[int] = set()  # That were asked for. Its iterators share this.
        self._begun_by_next: Iterator[Any] | None = None

    def __iter__(self) -> Iterator[Any]:
        if self._begun_by_next is not None:
            return self._begun_by_next
        plan, begin, lengths = self._plan, self._begin, self._lengths
        return _Run(lambda: begin(plan, bool(lengths)), self._check)

    def __next__(self) -> Any:
        self._begun_by_next = iter(self)
        return next(self._begun_by_next)

    def __len__(self) -> int:
        if self._plan.micro_batches is not None:
            raise TypeError("with micro_batches, the number of steps is not known beforehand")
        self._lengths.add(length := len(self._plan.batches))
        return length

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

    def __init__(self, begin: Callable[[], Loop], check: Callable[[], None]) -> None:
        self._begin, self._check = begin, check
        self._loop: Loop | None = None
        self._process = os.getpid()

    @uncompiled
    def __next__(self) -> Any:
        self._check()
        if self._loop is None:
            self._loop = self._begin()
        self._loop.holder = id(self)
        return next(self._loop)

    def close(self) -> None:
        """As a `break`, for an iterator that is kept in a variable."""
        if self._loop is not None:
            self._loop.close()

    def __del__(self, finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        loop = self._loop
        if loop and loop.holder == id(self) and not finalizing() and self._process == os.getpid():
            loop.suspend(is_at_break()) if loop.is_interrupted else loop.close()
