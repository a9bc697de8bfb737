"""Work that may never end, as on a silent bucket or a hung mount. Only other threads do it."""

import atexit
import logging
import math
import threading
import time
import weakref
from collections.abc import Callable, Hashable, Iterable
from concurrent.futures import Future, wait
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

from paceline._errors import Stopped, Unavailable

Result = TypeVar("Result")

# Work outlives a timeout, but a loop would get nowhere if each of its parts raised.
LEAST_SECONDS = 1.0
_SECONDS_BETWEEN_LOOKS = 0.1
_FIRST_COMPLAINT = 20.0
_SECONDS_AT_EXIT = 5.0

_threads = weakref.WeakSet[threading.Thread]()
_ends = weakref.WeakSet["Errands"]()


class Errands:
    """Work by key, in threads that the process can exit without. Dropping it ends them."""

    def __init__(self, name: str, threads: int = 1) -> None:
        self._name, self._count = name, threads
        self._queue: SimpleQueue[Callable[[], None] | None] | None = None
        self._end: Callable[[], object] = lambda: None
        self.running: dict[Hashable, Future[Any]] = {}  # Or ended, and not yet forgotten.

    def start(
        self, key: Hashable, work: Callable[..., Result], *arguments: object
    ) -> Future[Result]:
        """Unless it has one with this key."""
        if self._queue is None:
            self._queue = SimpleQueue()
            self._end = weakref.finalize(self, self._queue.put, None)
            _ends.add(self)
            for _ in range(self._count):
                thread = threading.Thread(None, _serve, self._name, [self._queue], daemon=True)
                thread.start()
                _threads.add(thread)
        if key not in self.running:
            future = Future[Result]()
            self._queue.put(partial(_run, [future], partial(work, *arguments)))
            self.running[key] = future
        return self.running[key]

    def keep_only(self, futures: Iterable[Future[Any]]) -> None:
        """Forgets the others, and drops those that have not begun."""
        kept = set(futures)
        for key in [key for key, each in self.running.items() if each not in kept]:
            self.running.pop(key).cancel()

    def close(self, last: Callable[[], object] | None = None) -> None:
        """`last` follows the work that has begun, and is awaited for a moment."""
        self.keep_only(())
        if last is not None and self._queue is not None:
            wait([self.start(last, last)], LEAST_SECONDS)
        self._end()
        self._queue, self.running = None, {}


class Patience:
    """Of a loop over a pass. Its waits raise Unavailable at the loop's timeout, or Stopped."""

    def __init__(self, name: str, timeout: float | None, is_stopped: Callable[[], bool]) -> None:
        self._who, self.timeout, self._is_stopped = f"pass '{name}'", timeout, is_stopped
        self.seconds = math.inf if timeout is None else max(timeout, LEAST_SECONDS)
        self._calls = Errands("paceline-source")

    def wait(self, future: Future[Any], what: str) -> None:
        began, complain_after = time.monotonic(), _FIRST_COMPLAINT
        while not future.done() and wait([future], _SECONDS_BETWEEN_LOOKS).not_done:
            waited = time.monotonic() - began
            if self._is_stopped():
                raise Stopped("the job has been stopped")
            if waited >= self.seconds:
                raise Unavailable(
                    f"{self._who} timed out waiting for {what}. The call can be repeated"
                )
            if waited >= complain_after:
                logging.getLogger("paceline").warning("%s still waits for %s", self._who, what)
                complain_after *= 2

    def call(self, what: str, work: Callable[..., Result], *arguments: object) -> Result:
        """One after the other. A call that is repeated after a timeout awaits the first attempt."""
        calls, key = self._calls, (work, arguments)
        calls.keep_only([calls.start(key, work, *arguments)])
        self.wait(calls.running[key], what)
        result: Result = calls.running.pop(key).result()
        return result

    def sleep(self, seconds: float) -> None:
        """A stop ends it early."""
        end = time.monotonic() + seconds
        while not self._is_stopped() and (left := end - time.monotonic()) > 0:
            time.sleep(min(left, _SECONDS_BETWEEN_LOOKS))

    def close(self) -> None:
        self._calls.close()


def _serve(queue: "SimpleQueue[Callable[[], None] | None]") -> None:
    while (errand := queue.get()) is not None:
        errand()
        del errand
    queue.put(None)  # For the next thread.


def _run(held: list[Future[Result]], work: Callable[[], Result]) -> None:
    """An error's frames must not hold its future. Such a cycle would keep a dropped loop open."""
    if held[0].set_running_or_notify_cancel():
        try:
            result = work()
        except BaseException as error:
            held.pop().set_exception(error)
        else:
            held.pop().set_result(result)


@atexit.register
def _end_all() -> None:
    """A thread that comes back from a library while Python shuts down may abort the process."""
    for errands in list(_ends):
        errands._end()
    end = time.monotonic() + _SECONDS_AT_EXIT
    for thread in list(_threads):
        thread.join(max(end - time.monotonic(), 0))
