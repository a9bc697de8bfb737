"""Wraps a script's signal handlers.

One may make a launch that was told to stop look as if it had ended. And one may run amid the
adapter's own code, where weights do not bring themselves up to date.
"""

import signal
import threading
from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import Any

import torch

from paceline.torch._interrupts import between_actions

_SIGNALS = signal.valid_signals() - {signal.SIGCHLD}  # That one is a DataLoader's.


class _Noting:
    """Stands in for a script's handler. A signal that has none kills the script, as in a crash."""

    has_stopped = False

    def __init__(self, handler: Callable[[int, FrameType | None], Any]) -> None:
        self._handler = handler

    def __call__(self, number: int, frame: FrameType | None) -> None:
        _Noting.has_stopped |= number == signal.SIGTERM
        between_actions(partial(self._handle, number, frame))

    def _handle(self, number: int, frame: FrameType | None) -> None:
        try:
            with torch._C._EnableTorchFunction():
                self._handler(number, frame)
        except SystemExit:
            _Noting.has_stopped = True
            raise


def watch() -> None:
    """Covers the handlers that the script has so far."""
    for number in _SIGNALS if threading.current_thread() is threading.main_thread() else ():
        handler = signal.getsignal(number)
        is_the_scripts = handler is not signal.default_int_handler and type(handler) is not _Noting
        if callable(handler) and is_the_scripts:
            signal.signal(number, _Noting(handler))


def has_happened() -> bool:
    return _Noting.has_stopped
