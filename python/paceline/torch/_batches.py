"""The loop that Optimizer.steps gives."""

import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any

import paceline
from paceline._errors import Error, InvalidArgument
from paceline.torch._distributed import watch_collectives
from paceline.torch._mirror import Mirror
from paceline.torch._tally import Tally

# A loop may be left by an exception, which must not hang on a cluster that is down.
_SECONDS_AFTER_BREAK = 3.0


class Batches:
    """Can take a DataLoader's place: it has its length and attributes, and serves many epochs."""

    def __init__(self, source: Any, loop: Callable[[], Iterator[Any]], in_parts: bool) -> None:
        self._source, self._loop, self._in_parts = source, loop, in_parts
        self._begun_by_next: Iterator[Any] | None = None

    def __iter__(self) -> Iterator[Any]:
        return self._begun_by_next or self._loop()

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


class Looper:
    """Hands out a step's batches until the script pushes it. It runs one loop at a time.

    It calls `begin` for each step, and `end` with whether the loop ran to its last batch.
    """

    def __init__(
        self,
        mirror: Mirror,
        tally: Tally,
        begin: Callable[[paceline.Step, float | None], None],
        end: Callable[[bool, float | None], None],
    ) -> None:
        self.examples = 0  # Of the latest step, if a pass knows them. They weigh a plain backward.
        self.batches = 1  # In the latest step. A set of micro-batches is one.
        self._mirror, self._tally, self._begin, self._end = mirror, tally, begin, end
        self._loop: paceline.Loop[Any] | None = None

    def run(self, loop: paceline.Loop[Any], in_parts: bool, timeout: float | None) -> Iterator[Any]:
        self._loop, self.examples = loop, 0
        # The garbage collector clears this before it frees the connection and ends the loop.
        mirror = weakref.ref(self._mirror)
        refuse_collectives = watch_collectives() if loop.shared else lambda: None
        try:
            for step, batch in loop:
                self._begin(step, timeout)
                self.batches = 1
                yield from self._in_parts(batch) if in_parts else self._until_stepped(batch, loop)
                self._mirror.leave_step()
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

    def _until_stepped(self, batch: Any, loop: paceline.Loop[Any]) -> Iterator[Any]:
        """A gradient that is left when the batches run out goes into the next loop's first step."""
        while True:
            self.examples = loop.examples
            self._tally.begin_batch(batch)
            yield batch
            if not self._is_accumulating():
                return
            try:
                batch = loop.extend()
            except StopIteration:
                return
            self.batches += 1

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
        return self._mirror.step is not None and self._tally.has_gradients()

    def _leave(self, loop: paceline.Loop[Any]) -> bool:
        """False if another loop has begun since."""
        if self._loop is not loop:
            return False
        self._mirror.leave_step()
        self._loop = None
        loop.close()
        return True
