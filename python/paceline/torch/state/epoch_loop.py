"""The arguments of epochs(), and the iterator that it gives."""

import sys
from collections.abc import Callable, Generator, Iterator
from inspect import GEN_SUSPENDED, getgeneratorstate
from typing import NamedTuple, TypeVar

from paceline import _convert
from paceline._errors import InvalidArgument, Unavailable
from paceline.torch.state.breaks import is_at_break

Result = TypeVar("Result")
Turns = Generator[int | Unavailable, None, None]


class Terms(NamedTuple):
    name: str
    epochs: int
    fingerprint: str | None
    any_decides: bool
    timeout: float | None

    @classmethod
    def of(
        cls, name: str, count: int, fingerprint: object, decided_by: str, timeout: float | None
    ) -> "Terms":
        _convert.text("the name of epochs()", name)
        _convert.seconds(timeout)
        if decided_by not in ("rank 0", "any"):
            raise InvalidArgument(f"decided_by must be 'rank 0' or 'any', not {decided_by!r}")
        if isinstance(fingerprint, bytes):
            fingerprint = fingerprint.hex()
        if not (fingerprint is None or (isinstance(fingerprint, str) and fingerprint)):
            raise InvalidArgument(
                "a fingerprint must be text or bytes, and not empty: paceline.fingerprint(data) "
                "makes one"
            )
        return cls(name, _convert.count("count", count), fingerprint, decided_by == "any", timeout)

    @property
    def label(self) -> str:
        return f"epochs {self.name!r}"

    @property
    def unit(self) -> str:
        """A relaunch may ask for more."""
        return f"the {self.epochs} {self.label}"


def patiently(wait: Callable[[], Result]) -> Generator[Unavailable, None, Result]:
    """A generator that raises is over, so this one yields its timeouts, and tries again."""
    while True:
        try:
            return wait()
        except Unavailable as error:
            yield error


class EpochLoop(Iterator[int]):
    def __init__(self, turns: Turns, after_break: Callable[[], None]) -> None:
        self._turns, self._after_break = turns, after_break

    def __next__(self) -> int:
        turn = next(self._turns)
        if isinstance(turn, Unavailable):
            raise Unavailable(*turn.args)  # Another, as a cycle would keep a left loop alive.
        return turn

    def close(self) -> None:
        """As a `break`, for a loop that is kept in a variable."""
        self._turns.close()

    def __del__(self, finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        if not finalizing() and getgeneratorstate(self._turns) == GEN_SUSPENDED and is_at_break():
            self.close()
            self._after_break()
