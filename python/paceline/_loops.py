"""The training loops. They are classes, since a generator could not go on after a timeout."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import NDArray

from paceline._errors import StepDropped
from paceline._step import Step, Ticket


class Steps(Iterator[Step]):
    """Steps until `begin` has no more. One that the loop's body did not push counts as empty."""

    def __init__(self, begin: Callable[[], Step | None]) -> None:
        self._begin = begin
        self._step: Step | None = None

    def finish_step(self) -> None:
        step, self._step = self._step, None
        if step is not None and step.ticket is None:
            step.push()

    def __next__(self) -> Step:
        self.finish_step()
        self._step = self._begin()
        if self._step is None:
            raise StopIteration
        return self._step


class PassSteps(Iterator[tuple[Step, Any]]):
    """Steps with their items. The ledger knows which are saved, so nothing is tracked here."""

    def __init__(self, steps: Steps, batch: int, micro_batches: int | None) -> None:
        self._steps, self._batch, self._micro_batches = steps, batch, micro_batches

    def __next__(self) -> tuple[Step, Any]:
        while True:
            step = next(self._steps)
            first = step._take(self._batch)
            if first.size:
                return step, first if self._micro_batches is None else self._trim(step, first)

    def _trim(self, step: Step, items: NDArray[np.int64]) -> Iterator[NDArray[np.int64]]:
        while items.size:
            yield items
            if step.out_of_time():
                return
            items = step._take(self._batch)


@dataclass
class _Used:
    """The batches that went into one step."""

    step: Step
    batches: list[Any] = field(default_factory=list)


@dataclass
class _Queued:
    batch: Any
    completes: Ticket | None = None  # The dropped step whose last batch this is.


class BatchSteps(Iterator[tuple[Step, Any]]):
    """Steps with batches from the user's iterable. It ends once every batch is saved."""

    def __init__(
        self,
        steps: Steps,
        batches: Iterable[Any],
        micro_batches: int | None,
        prefetch: Callable[[Any], None] | None,
        timeout: float | None,
    ) -> None:
        self._steps, self._source = steps, iter(batches)
        self._micro_batches, self._prefetch, self._timeout = micro_batches, prefetch, timeout
        self._queue: deque[_Queued] = deque()
        self._unsettled: deque[_Used] = deque()

    def __next__(self) -> tuple[Step, Any]:
        self._steps.finish_step()
        while not self._has_batch():
            if not self._unsettled:
                raise StopIteration
            self._wait_for_oldest()
        used = _Used(next(self._steps))
        # Drops are all known after a rejoin, so their batches go before any later one.
        self._settle()
        self._unsettled.append(used)
        if self._prefetch is not None:
            used.step._after_read = partial(self._look_ahead, self._prefetch, used.batches)
        if self._micro_batches is None:
            return used.step, self._hand_out(used)
        return used.step, self._trim(used, self._micro_batches)

    def _trim(self, used: _Used, limit: int) -> Iterator[Any]:
        for taken in range(limit):
            if used.step.ticket or (taken and used.step.out_of_time()) or not self._has_batch():
                return
            yield self._hand_out(used)

    def _has_batch(self, count: int = 1) -> bool:
        self._queue.extend(map(_Queued, islice(self._source, max(count - len(self._queue), 0))))
        return len(self._queue) >= count

    def _hand_out(self, used: _Used) -> Any:
        queued = self._queue.popleft()
        if queued.completes is not None:
            queued.completes._state(peek=False)
        used.batches.append(queued.batch)
        return queued.batch

    def _look_ahead(self, prefetch: Callable[[Any], None], taken: list[Any]) -> None:
        """Prefetches the batches that the next step gets if this one takes all that it may."""
        per_step = self._micro_batches or 1
        first = per_step - len(taken)
        self._has_batch(first + per_step)
        for queued in islice(self._queue, first, first + per_step):
            prefetch(queued.batch)

    def _wait_for_oldest(self) -> None:
        ticket = self._unsettled[0].step.ticket
        try:
            if ticket is not None:
                ticket.wait(self._timeout)
        except StepDropped:
            pass
        finally:
            self._settle()

    def _settle(self) -> None:
        again: list[_Queued] = []
        while self._unsettled:
            ticket = self._unsettled[0].step.ticket
            state = "dropped" if ticket is None else ticket._state(peek=True)
            if state == "pending":
                break
            used = self._unsettled.popleft()
            if state == "dropped" and used.batches:
                again += map(_Queued, used.batches)
                again[-1].completes = ticket
        self._queue.extendleft(reversed(again))
