"""The step that a loop has left open for its script. Whatever else the worker does ends it."""

import threading
from collections.abc import Callable
from typing import Any

# By worker, with the thread that uses it. The references are strong, since a script may let its
# optimizer go before it closes the worker.
_held: dict[Any, tuple[int, Callable[[], None]]] = {}


def hold(worker: object, end_step: Callable[[], None]) -> None:
    _held[worker] = threading.get_ident(), end_step


def forget(worker: object) -> None:
    _held.pop(worker, None)


def end(worker: Any) -> None:
    if (held := _held.pop(worker, None)) and not worker._handle.inherited:
        held[1]()


def end_all(job: str | None = None) -> None:
    """Those of this thread's workers in `job`, or else all."""
    for worker, (thread, _) in list(_held.items()):
        if job is None or (worker.job, thread) == (job, threading.get_ident()):
            end(worker)
