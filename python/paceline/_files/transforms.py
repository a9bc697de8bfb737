"""Runs a FilePass's `transform` in other processes, on the batches that the worker holds next.

The pass counts only what a step takes, so a result that is never used costs nothing but its time.
"""

import multiprocessing
import os
import pickle
import signal
import sys
import threading
from collections.abc import Callable, Hashable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import suppress
from typing import Any

import numpy as np

from paceline._errors import Error
from paceline._files.parquet import arrow
from paceline._loads import Batch

_transform: Callable[[Any], Any]  # In each of those processes.


class Transforms:
    def __init__(self, transform: Callable[[Any], Any], processes: int) -> None:
        self._transform, self._processes = transform, processes
        self._pools: tuple[ThreadPoolExecutor, ProcessPoolExecutor] | None = None
        self._running: dict[Hashable, Future[Any]] = {}

    def open(self) -> None:
        """Between steps: a large process may take a second to fork, and a slow step is given up."""
        if self._pools is not None:
            return
        # pyarrow imports pandas at its first conversion, in half a second. Each new process would
        # do that within a step. If either is missing or broken, a transform that needs it says so.
        with suppress(Exception):
            arrow().array([0]).to_numpy()
        # They are forked, as a DataLoader's are, so the function may be a closure.
        context = multiprocessing.get_context("fork")
        pool = ProcessPoolExecutor(self._processes, context, _begin, (self._transform,))
        pool.submit(int).result()  # It forks at its first task.
        self._pools = ThreadPoolExecutor(self._processes, "paceline-transform"), pool

    def keep_only(self, batches: list[Batch]) -> None:
        """Starts on these, in their order, and forgets the others."""
        kept = {batch.key: self._start(batch) for batch in batches}
        for key in self._running.keys() - kept.keys():
            self._running.pop(key).cancel()

    def result(self, batch: Batch) -> Batch:
        return batch._replace(data=self._start(batch).result())

    def take(self, batch: Batch) -> Batch:
        """The loop may change what it gets, so a batch that comes again is made again."""
        result = self.result(batch)
        del self._running[batch.key]
        return result

    def has_failed(self, batch: Batch) -> bool:
        return self._start(batch).exception() is not None

    def close(self) -> None:
        self.keep_only([])
        for pool in self._pools or ():
            pool.shutdown(wait=False)
        self._pools = None

    def _start(self, batch: Batch) -> Future[Any]:
        assert self._pools is not None
        if batch.key not in self._running:
            threads, pool = self._pools
            self._running[batch.key] = threads.submit(_carry, pool, batch.data)
        return self._running[batch.key]


def _carry(pool: ProcessPoolExecutor, data: Any) -> Any:
    """In a thread, since copying a large batch there and back takes milliseconds."""
    try:
        return pickle.loads(pool.submit(_run, _packed(data)).result())
    except BrokenProcessPool as error:
        raise Error("a process of transform= has died, perhaps out of memory") from error


def _packed(data: Any) -> list[str] | bytes:
    """A pickle of a table's slice would hold all of its row group."""
    if isinstance(data, list):
        return data
    pa = arrow()
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), data.schema) as writer:
        writer.write_table(data)
    return bytes(sink.getvalue())


def _begin(transform: Callable[[Any], Any]) -> None:
    global _transform
    _transform = transform
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the loop.
    np.random.seed()  # Or all processes would draw the same numbers.
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)  # The parent's threads are not here.
        torch.default_generator.seed()
    threading.Thread(target=_end_with_parent, daemon=True).start()


def _end_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def _run(packed: list[str] | bytes) -> bytes:
    data = packed if isinstance(packed, list) else arrow().ipc.open_stream(packed).read_all()
    try:
        result = _transform(data)
    except StopIteration as error:  # It would end the loop in silence.
        raise RuntimeError("transform= has raised StopIteration") from error
    # The pool's own pickling would put tensors in shared memory, which a kill leaves behind.
    return pickle.dumps(result, pickle.HIGHEST_PROTOCOL)
