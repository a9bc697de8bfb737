"""The training loops. They are classes, since a generator could not go on after a timeout."""

import sys
import weakref
from abc import abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, Generic, TypeVar

from paceline._errors import InvalidArgument, RolledBack, StepDropped, Stopped
from paceline._read import Read
from paceline._rewind import Rewinder
from paceline._spare import Spares
from paceline._step import Step, Ticket

Batch = TypeVar("Batch")


class Steps(Iterator[Step]):
    """Steps until `begin` has no more. One that the loop's body did not push counts as empty."""

    def __init__(self, begin: Callable[[], Step | None]) -> None:
        self._begin = begin
        self._step: Step | None = None

    def interrupt(self) -> None:
        if self._step is not None:
            self._step._was_interrupted = True

    def finish_step(self) -> None:
        if self._step is None or self._step.ticket is not None:
            return
        if self._step._was_interrupted:  # The body did not mean to skip it, so its batch goes back.
            self.close()
            return
        # It is tried once, so that a loop can go on after an error.
        step, self._step = self._step, None
        step.push()
        self._step = step

    def open_step(self) -> Step:
        if self._step is None or self._step.ticket is not None:
            raise InvalidArgument("only a step that is not pushed yet can take another batch")
        return self._step

    def close(self) -> None:
        """Says that the loop is over, so that nobody waits for the worker. Dropping it does too."""
        step, self._step = self._step, None
        if step is not None:
            step._end_loop()

    def __next__(self) -> Step:
        self.finish_step()
        try:
            step = self._begin()
        except Stopped:
            step = None
        self._step = step
        if step is None:
            raise StopIteration
        return step

    def __del__(self, finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        if not finalizing():
            self.close()


class Loop(Iterator[tuple[Step, Batch]], Generic[Batch]):
    """Steps with their batches. `shared` says whether the workers share out one set of data."""

    shared = False
    examples = 0  # In the batches that the step in hand has taken. Only a pass knows them.

    def __init__(self, steps: Steps, micro_batches: int | None, timeout: float | None) -> None:
        self._steps, self._micro_batches, self._timeout = steps, micro_batches, timeout

    def __iter__(self) -> "Loop[Batch]":
        self._steps.interrupt()  # A `for` before this one was left by `break` or an exception.
        return self

    def extend(self) -> Batch:
        """Another batch for the step in hand, to be saved or dropped with it.

        Raises StopIteration if there is none.
        """
        if self._micro_batches is not None:
            raise InvalidArgument("a loop with micro_batches gives each step its batches by itself")
        return self._another_batch(self._steps.open_step())

    def close(self) -> None:
        """As Steps.close."""
        self._steps.close()

    @abstractmethod
    def upcoming(self) -> list[Batch]:
        """The batches that the next step gets if the one in hand takes all that it may."""

    @abstractmethod
    def _another_batch(self, step: Step) -> Batch: ...

    def _prefetch_after_read(self, step: Step, prefetch: Callable[[Any], None]) -> None:
        # The reference is weak, since a loop that is left by `break` must end with its last use.
        loop = weakref.ref(self)

        def look_ahead(_: Read) -> None:
            for batch in [] if (alive := loop()) is None else alive.upcoming():
                prefetch(batch)

        step._after_read = look_ahead


@dataclass
class _Used:
    """The batches that went into one step, as they were before the loop's body had them."""

    step: Step
    batches: list[Any] = field(default_factory=list)


@dataclass
class _Queued:
    batch: Any
    retry: bool = False
    completes: Ticket | None = None  # The dropped step whose last batch this is.

    def acknowledge_drop(self) -> None:
        if self.completes is not None:
            self.completes._state(peek=False)


class BatchLoop(Loop[Any]):
    """Steps with batches from the user's iterable. It ends once every batch is saved."""

    def __init__(
        self,
        steps: Steps,
        batches: Iterable[Any],
        rewinder: Rewinder,
        micro_batches: int | None,
        prefetch: Callable[[Any], None] | None,
        timeout: float | None,
    ) -> None:
        super().__init__(steps, micro_batches, timeout)
        self._source, self._prefetch = iter(batches), prefetch
        self._rewinder, self._spares = rewinder, Spares()
        self._queue: deque[_Queued] = deque()
        self._unsettled: deque[_Used] = deque()
        self.has_repeated = False  # It has handed out a batch twice.

    def __next__(self) -> tuple[Step, Any]:
        self._steps.finish_step()
        if self._unsettled and self._unsettled[-1].step.ticket is None:
            # It was left unpushed, and must come before any later batch though others are pending.
            left = self._unsettled.pop().batches
            self._queue.extendleft(_Queued(batch, retry=True) for batch in reversed(left))
        step = self._begin()
        while not self._has_batch():  # A rollback has taken it to the end.
            self._steps.close()
            step = self._begin()
        used = _Used(step)
        self._unsettled.append(used)
        if self._prefetch is not None:
            self._prefetch_after_read(step, self._prefetch)
        if self._micro_batches is None:
            return used.step, self._hand_out(used)
        return used.step, self._trim(used, self._micro_batches)

    def _begin(self) -> Step:
        self._follow_rollback()
        while not self._has_batch():
            if not self._unsettled:
                self.close()
                raise StopIteration
            self._wait_for_oldest()
            self._follow_rollback()
        step = next(self._steps, None)
        if step is None:
            self._give_up_the_rest()
            raise StopIteration
        # Drops are all known after a rejoin, so their batches go before any later one.
        self._settle()
        self._follow_rollback()
        return step

    def _follow_rollback(self) -> None:
        if not self._rewinder.is_due():
            return
        self._settle()
        try:
            source = self._rewinder.rewind()
        except RolledBack:
            self.close()
            raise
        if source is not None:
            self._source, self.has_repeated = source, True
            while self._queue:
                self._queue.pop().acknowledge_drop()

    def _another_batch(self, step: Step) -> Any:
        if not self._has_batch():
            raise StopIteration
        return self._hand_out(self._unsettled[-1])

    def upcoming(self) -> list[Any]:
        per_step = self._micro_batches or 1
        first = max(per_step - len(self._unsettled[-1].batches), 0)
        self._has_batch(first + per_step)
        return [queued.batch for queued in islice(self._queue, first, first + per_step)]

    def take_loss(self) -> bool:
        """Whether a rollback has undone batches that it cannot return to, since the last call."""
        is_lost, self._rewinder.has_passed_over = self._rewinder.has_passed_over, False
        return is_lost

    def batches_used(self) -> int:
        """By the steps that are saved or may yet be, and by the one in hand."""
        return self._rewinder.used + sum(len(each.batches) for each in self._unsettled)

    def _give_up_the_rest(self) -> None:
        """After a stop, a dropped batch is just one more that is not trained."""
        while self._unsettled:
            self._wait_for_oldest()
        for queued in self._queue:
            queued.acknowledge_drop()

    def _trim(self, used: _Used, limit: int) -> Iterator[Any]:
        for taken in range(limit):
            if used.step.ticket or (taken and used.step.out_of_time()) or not self._has_batch():
                return
            yield self._hand_out(used)

    def _has_batch(self, count: int = 1) -> bool:
        self._queue.extend(map(_Queued, islice(self._source, max(count - len(self._queue), 0))))
        return len(self._queue) >= count

    def _hand_out(self, used: _Used) -> Any:
        queued = self._queue[0]
        queued.acknowledge_drop()
        if queued.retry:
            used.step._mark_retry()
            self.has_repeated = True
        used.batches.append(self._spares.of(queued.batch))
        return self._queue.popleft().batch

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
            state = self._unsettled[0].step._ticket._fate()
            if state == "pending":
                break
            used = self._unsettled.popleft()
            if state == "saved":
                self._rewinder.note_saved(used.step, len(used.batches))
            elif used.batches:
                again += (_Queued(batch, retry=True) for batch in used.batches)
                again[-1].completes = used.step.ticket
        self._queue.extendleft(reversed(again))
