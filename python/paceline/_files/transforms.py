"""Runs a FilePass's `transform` in other processes, on the batches that the worker holds next.

The pass counts only what a step takes, so a result that is never used costs nothing but its time.
"""

from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import Any

from paceline._errands import Errands, Patience
from paceline._errors import Error
from paceline._files.parquet import arrow
from paceline._forks import Died, Forks
from paceline._loads import Batch

_WHAT = "a process of transform="
_SECONDS_TO_BEGIN = 0.25  # Within a step. Others may give that up after twice as long.


class Transforms:
    def __init__(self, transform: Callable[[Any], Any], processes: int, patience: Patience) -> None:
        self._transform, self._processes, self._patience = transform, processes, patience
        self._threads = Errands("paceline-transform", processes)
        self._forks: Forks | None = None
        self._is_new = False

    def open(self) -> None:
        """Between steps: a large process may take a second to fork, and a slow step is given up."""
        if self._forks is not None:
            return
        # pyarrow imports pandas at its first conversion, in half a second. Each new process would
        # do that within a step. If either is missing or broken, a transform that needs it says so.
        with suppress(Exception):
            arrow().array([0]).to_numpy()
        self._forks, self._is_new = Forks(self._processes, partial(_run, self._transform)), True

    def keep_only(self, batches: list[Batch]) -> None:
        """Starts on these, in their order, and forgets the others."""
        self._threads.keep_only(map(self._start, batches))

    def is_slow_to_begin(self, batch: Batch) -> bool:
        """Asked of new processes once. They may have to import or load what the transform needs."""
        is_new, self._is_new = self._is_new, False
        if not is_new or wait([self._start(batch)], _SECONDS_TO_BEGIN).done:
            return False
        for spare in range(
            len(self._threads.running), self._processes
        ):  # They take batches in turn.
            self._start(batch._replace(key=spare))
        return True

    def await_first_batches(self) -> None:
        for future in list(self._threads.running.values())[: self._processes]:
            self._patience.wait(future, _WHAT)

    def result(self, batch: Batch) -> Batch | None:
        """None if it has failed."""
        self._patience.wait(future := self._start(batch), _WHAT)
        return None if future.exception() else batch._replace(data=future.result())

    def take(self, batch: Batch) -> Batch:
        """The loop may change what it gets, so a batch that comes again is made again."""
        self._patience.wait(self._start(batch), _WHAT)
        try:
            return batch._replace(data=self._threads.running.pop(batch.key).result())
        except Died as error:
            self.close()
            raise Error(f"{_WHAT} has died, perhaps out of memory") from error

    def close(self) -> None:
        self._threads.close()
        if self._forks is not None:
            self._forks.close()
        self._forks = None

    def _start(self, batch: Batch) -> Future[Any]:
        """In a thread, since copying a large batch there and back takes milliseconds."""
        forks = self._forks
        assert forks is not None
        return self._threads.start(batch.key, lambda: forks.apply(_packed(batch.data)))


def _packed(data: Any) -> list[str] | bytes:
    """A pickle of a table's slice would hold all of its row group."""
    if isinstance(data, list):
        return data
    pa = arrow()
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), data.schema) as writer:
        writer.write_table(data)
    return bytes(sink.getvalue())


def _run(transform: Callable[[Any], Any], packed: list[str] | bytes) -> Any:
    data = packed if isinstance(packed, list) else arrow().ipc.open_stream(packed).read_all()
    try:
        return transform(data)
    except StopIteration as error:  # It would end the loop in silence.
        raise RuntimeError("transform= has raised StopIteration") from error
