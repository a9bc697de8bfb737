"""The loop that Optimizer.steps gives."""

import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any

import torch

import paceline
from paceline._errors import Error, InvalidArgument, PushRefused, Unavailable
from paceline.torch._distributed import watch_collectives
from paceline.torch._leftover import Leftover
from paceline.torch._mirror import Mirror
from paceline.torch._tally import Tally

# A loop may be left by an exception, which must not hang on a cluster that is down.
_SECONDS_AFTER_BREAK = 3.0
_LOOKED_AHEAD = (
    "the loop took its second batch before it had done anything with the first. A step is saved "
    "or repeated with the batch that was taken last, so nothing may fetch ahead of steps(): put "
    "that inside it, or give Lightning's training_step a dataloader_iter. To skip a batch, call "
    "optimizer.zero_grad() before `continue`"
)

Run = Callable[[paceline.Loop[Any]], Iterator[Any]]


class Batches:
    """Can take a DataLoader's place: it has its length and attributes, and serves many epochs."""

    def __init__(
        self, source: Any, start: Callable[[], paceline.Loop[Any]], run: Run, in_parts: bool
    ) -> None:
        self._source, self._start, self._run, self._in_parts = source, start, run, in_parts
        self._begun_by_next: Iterator[Any] | None = None
        self._unfinished: list[paceline.Loop[Any]] = []

    def __iter__(self) -> Iterator[Any]:
        if self._begun_by_next is not None:
            return self._begun_by_next
        loop = self._unfinished.pop() if self._unfinished else self._start()
        return _Epoch(loop, self._run, self._unfinished)

    def __next__(self) -> Any:
        self._begun_by_next = iter(self)
        return next(self._begun_by_next)

    def __len__(self) -> int:
        if self._in_parts:
            raise TypeError("with micro_batches, the number of steps is not known beforehand")
        return len(self._source)

    def __bool__(self) -> bool:
        return True

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self).get("_source"), name)


class _Epoch(Iterator[Any]):
    """Unlike a generator, it goes on after an error. After one that invites another try, its loop
    is in `unfinished`, so that a new `for` goes on too."""

    def __init__(
        self, loop: paceline.Loop[Any], run: Run, unfinished: list[paceline.Loop[Any]]
    ) -> None:
        self._loop, self._run, self._unfinished = loop, run, unfinished
        self._batches = run(loop)

    def __next__(self) -> Any:
        self._unfinished.clear()
        try:
            return next(self._batches)
        except StopIteration:
            raise
        except BaseException as error:
            self._batches = self._run(self._loop)
            if isinstance(error, Unavailable | PushRefused):
                self._unfinished.append(self._loop)
            raise

    def close(self) -> None:
        """As a `break`, for an iterator that is kept in a variable."""
        self._batches.close()  # type: ignore[attr-defined]


class Looper:
    """Hands out a step's batches until the script pushes it. It runs one loop at a time.

    It calls `begin` for each step, and `end` with whether the loop ran to its last batch.
    """

    def __init__(
        self,
        worker: paceline.Worker,
        mirror: Mirror,
        tally: Tally,
        leftover: Leftover,
        begin: Callable[[paceline.Step, float | None], None],
        end: Callable[[bool, float | None], None],
    ) -> None:
        self.examples = 0  # Of the latest step, if a pass knows them. They weigh a plain backward.
        self.batches = 1  # In the latest step. A set of micro-batches is one.
        self._worker, self._mirror, self._tally, self._leftover = worker, mirror, tally, leftover
        self._begin, self._end = begin, end
        self._loop: paceline.Loop[Any] | None = None
        # Of the latest step: its ticket, its loop, and the rollback that it came after.
        self._ticket: paceline.Ticket | None = None
        self._step_of: Callable[[], paceline.Loop[Any] | None] = lambda: None
        self._rolled_back_at = worker.rolled_back_at
        self._owes = False  # That step has ended unpushed, and its gradient is in the model.
        self._is_shared = False
        self._before: list[tuple[int, int]] = []  # The gradient, before the batch in hand.
        self._left: paceline.Step | None = None  # Of a pass, if it owes a gradient of every batch.
        self._zeroed = 0
        self._may_look_ahead = False

    def run(self, loop: paceline.Loop[Any], in_parts: bool, timeout: float | None) -> Iterator[Any]:
        if self._loop is not None:
            self._leave(self._loop)
        if self._owes and (self._is_shared or self._step_of() is loop):
            self._discard()  # Its items have gone back.
        self._loop, self.examples = loop, 0
        # The garbage collector clears this before it frees the connection and ends the loop.
        mirror = weakref.ref(self._mirror)
        refuse_collectives = watch_collectives() if loop.shared else lambda: None
        try:
            for step, batch in loop:
                is_first = self._begin_step(step, loop, timeout)
                signs = self._signs_of_use()
                yield from self._in_parts(batch) if in_parts else self._until_stepped(batch, loop)
                if is_first and step.ticket is None and signs == self._signs_of_use():
                    self._may_look_ahead = True
                    if (
                        loop.shared and loop.examples >= loop._batch_size
                    ):  # Scripts skip short ones.
                        raise InvalidArgument(_LOOKED_AHEAD)
                self._leave_step()
                refuse_collectives()
        except GeneratorExit:
            if mirror() is None:
                self._loop = None
            elif self._leave(loop) and self._mirror.ticket is not None:
                with suppress(Error):  # The parameters are then updated when they are used.
                    self._end(False, _SECONDS_AFTER_BREAK)
            raise
        finally:
            self._leave(loop)
        self._end(True, timeout)

    def note_zero_grad(self) -> None:
        self._zeroed += 1
        self._owes, self._left = False, None

    def step_outside(self) -> paceline.Step | None:
        """For the rest of an accumulated gradient, or a second step on one batch."""
        owes, left, self._owes, self._left = self._owes, self._left, False, None
        if owes and self._is_shared:  # Only the step that holds its items may have it.
            if left is None:
                self._discard()
            return left
        if self._leftover.is_taken():
            return None
        step = next(self._worker.steps(), None)
        # Drops are known by now. The gradient of a batch that comes again must not count twice.
        ticket = self._ticket if self._loop is not None else None
        if (ticket and ticket._fate() == "dropped") or (
            (ticket or owes) and self._was_rolled_back()
        ):
            self._discard()
            return None
        return step

    def _begin_step(
        self, step: paceline.Step, loop: paceline.Loop[Any], timeout: float | None
    ) -> bool:
        """Returns whether it is its loop's first."""
        is_first = self._step_of() is not loop
        if is_first:
            self._may_look_ahead = False
        elif self._may_look_ahead and loop._has_repeated:
            raise InvalidArgument(_LOOKED_AHEAD)
        if self._was_rolled_back() and (self._owes or not is_first):
            self._leftover.forget_carried()
            self._discard()
        elif self._owes and not is_first:  # The batches had run out, so they are coming again.
            self._discard()
        self._rolled_back_at = self._worker.rolled_back_at
        self._loop, self._step_of, self._is_shared = loop, weakref.ref(loop), loop.shared
        self._ticket, self._owes, self._left, self.batches = step._ticket, False, None, 1
        self._begin(step, timeout)
        self._leftover.begin_step(step, is_first)
        return is_first

    def _until_stepped(self, batch: Any, loop: paceline.Loop[Any]) -> Iterator[Any]:
        while True:
            self.examples = loop.examples
            self._tally.begin_batch(batch)
            self._before = self._leftover.stamps() if loop.shared else []
            yield batch
            if not self._is_accumulating():
                return
            if self.batches == 1:
                self._leftover.watch()
            try:
                batch = loop.extend()
            except StopIteration:
                break
            self.batches += 1
        # Otherwise the rest stays for the script's next step(), as in PyTorch. That also keeps it
        # with its cursor, which only the script can give.
        if loop._must_end_on_a_push() and (loop.shared or not self._worker._bookmark.is_used):
            self._leftover.step_on()

    def _in_parts(self, parts: Iterable[Any]) -> Iterator[Any]:
        yield self._counted(parts)
        if self._is_accumulating():
            raise InvalidArgument(
                "with micro_batches, call step() or zero_grad() after each set of parts. To "
                "accumulate over more batches, raise micro_batches"
            )

    def _counted(self, parts: Iterable[Any]) -> Iterator[Any]:
        for index, part in enumerate(parts):
            self._tally.begin_batch(part, is_part=index > 0)
            yield part

    def _is_accumulating(self) -> bool:
        step = self._mirror.step
        return step is not None and step.ticket is None and self._tally.has_gradients()

    def _signs_of_use(self) -> tuple[int, int]:
        """They change with zero_grad(), and with anything that autograd records."""
        return self._zeroed, torch.autograd._get_sequence_nr()  # type: ignore[attr-defined]

    def _was_rolled_back(self) -> bool:
        return self._worker.rolled_back_at != self._rolled_back_at

    def _discard(self) -> None:
        self._leftover.discard()
        self._owes, self._left = False, None

    def _leave_step(self) -> None:
        step = self._mirror.step
        if step is not None and step.ticket is not None:  # Ctrl-C came as step() had pushed it.
            self._discard()
            self._mirror.note_push(step.ticket)
        elif self._is_accumulating():
            is_whole = self._is_shared and self._leftover.stamps() != self._before
            self._owes, self._left = True, step if is_whole else None
        self._mirror.leave_step()

    def _leave(self, loop: paceline.Loop[Any]) -> bool:
        """False if another loop has begun since."""
        if self._loop is not loop:
            return False
        self._leave_step()
        self._loop = None
        loop.close()
        return True
