"""Tells, as a process exits, whether it has failed. Python shows its exit handlers no exit code."""

import functools
import multiprocessing.util
import sys
import threading
from collections.abc import Callable
from typing import NoReturn

_exit = sys.exit


class _Seen:
    failure = False


@functools.wraps(_exit)
def _noting_exit(code: str | int | None = None, /) -> NoReturn:
    if threading.current_thread() is threading.main_thread():
        _Seen.failure = bool(code)
    _exit(code)


# At once, since `sys.exit(main())` looks the function up before anything is trained.
sys.exit = _noting_exit


def note_running() -> None:
    """An earlier exit was caught."""
    _Seen.failure = False


def in_child(action: Callable[[], object]) -> None:
    """For the end of a process of multiprocessing's, while its exception is still to be seen."""
    multiprocessing.util.Finalize(None, action, exitpriority=0)


def has_failed() -> bool:
    if (error := sys.exc_info()[1]) is not None:
        _Seen.failure = not isinstance(error, SystemExit) or bool(error.code)
    return _Seen.failure or hasattr(sys, "last_value")  # An exception that nobody caught.
