"""Notices that a launch was told to stop, though its own handler makes that look like its end."""

import signal
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any

_SIGNALS = signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2


class _Noting:
    """Stands in for a script's handler. A signal that has none kills the script, as in a crash."""

    has_stopped = False

    def __init__(self, handler: Callable[[int, FrameType | None], Any]) -> None:
        self._handler = handler

    def __call__(self, number: int, frame: FrameType | None) -> None:
        _Noting.has_stopped |= number == signal.SIGTERM
        try:
            self._handler(number, frame)
        except SystemExit:
            _Noting.has_stopped = True
            raise


def watch() -> None:
    """Covers the handlers that the script has so far."""
    for number in _SIGNALS if threading.current_thread() is threading.main_thread() else ():
        if callable(handler := signal.getsignal(number)) and not isinstance(handler, _Noting):
            signal.signal(number, _Noting(handler))


def has_happened() -> bool:
    return _Noting.has_stopped
