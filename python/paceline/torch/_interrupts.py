"""Keeps Ctrl-C, or any signal handler that raises, from leaving a model half changed."""

from collections.abc import Callable


def to_the_end(action: Callable[[], None]) -> None:
    """An action that is interrupted runs again first. It must be repeatable, and never wait."""
    try:
        action()
    except KeyboardInterrupt:  # It may well be pressed twice.
        to_the_end(action)
        raise
    except BaseException:
        action()
        raise
