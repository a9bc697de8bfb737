"""The iterator that epochs() gives."""

from collections.abc import Callable, Generator, Iterator
from typing import TypeVar

from paceline._errors import InvalidArgument, Unavailable

Result = TypeVar("Result")
Turns = Generator[int | Unavailable, None, None]


def patiently(wait: Callable[[], Result]) -> Generator[Unavailable, None, Result]:
    """A generator that raises is over, so this one yields its timeouts, and tries again."""
    while True:
        try:
            return wait()
        except Unavailable as error:
            yield error


class EpochLoop(Iterator[int]):
    def __init__(self, turns: Turns) -> None:
        self._turns = turns

    def __next__(self) -> int:
        turn = next(self._turns)
        if isinstance(turn, Unavailable):
            raise Unavailable(*turn.args)  # Another, as a cycle would keep a left loop alive.
        return turn

    def close(self) -> None:
        """As a `break`, for a loop that is kept in a variable."""
        self._turns.close()


def nested() -> InvalidArgument:
    return InvalidArgument(
        "another epochs() has begun within this one. Make one loop of the two, or let the outer "
        "one be a plain `for` that gives each epochs() a name of its own"
    )
