"""Watches the files of a Delta table that could not be read, since its log names each only once."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from paceline._files.data_file import Unusable, stamp_of
from paceline._files.failures import Failures

_Result = TypeVar("_Result")


class Retries:
    def __init__(self) -> None:
        self._paths: set[Path] = set()
        self._failures = Failures()

    def watch(self, path: Path) -> None:
        self._paths.add(path)

    def forget_paths(self) -> None:
        self._paths.clear()

    def note_failure(self, path: Path) -> None:
        self.watch(path)
        if stamp := _stamp_at(path):
            self._failures.note(stamp, is_proved_bad=False)

    def look(self) -> bool:
        """Returns whether a file is worth another try."""
        stamps = list(filter(None, map(_stamp_at, self._paths)))
        self._failures.look(stamps)
        return any(map(self._failures.is_due, stamps))

    def attempt(self, path: Path, read: Callable[[], _Result]) -> _Result | None:
        """None unless the file is worth a try, and `read` succeeds."""
        self.watch(path)
        if not (stamp := _stamp_at(path)) or not self._failures.is_due(stamp):
            return None
        # Even a success earns a pause, in case the file fails again once it is trained.
        self._failures.note(stamp, is_proved_bad=False)
        try:
            return read()
        except (Unusable, OSError) as error:
            self._failures.note(stamp, isinstance(error, Unusable))
            return None


def _stamp_at(path: Path) -> int | None:
    with suppress(OSError):
        return stamp_of(path, path.stat())
    return None
