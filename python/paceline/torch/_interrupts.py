"""Keeps Ctrl-C, or any signal's handler, from leaving or finding a model half changed."""

import threading
from collections.abc import Callable


class _PutOff(threading.local):
    handlers: list[Callable[[], None]] | None = None  # A list while an action runs.


_put_off = _PutOff()


def to_the_end(action: Callable[[], None]) -> None:
    """An action that is interrupted runs again first. It must be repeatable, and never wait."""
    if _put_off.handlers is not None:
        return _repeating(action)
    handlers: list[Callable[[], None]] = []
    try:
        _put_off.handlers = handlers
        return _repeating(action)
    finally:
        _put_off.handlers = None
        for handler in handlers:
            handler()


def between_actions(handler: Callable[[], None]) -> None:
    """Runs it now, or when the action that it has interrupted is over."""
    if _put_off.handlers is None:
        handler()
    else:
        _put_off.handlers.append(handler)


def _repeating(action: Callable[[], None]) -> None:
    try:
        action()
    except KeyboardInterrupt:  # It may well be pressed twice.
        _repeating(action)
        raise
    except BaseException:
        action()
        raise
