"""The cursor of a step whose batches come again, when their source may have moved on."""

from typing import Any, NamedTuple


class Repeat(NamedTuple):
    """As of the step's latest batch. The defaults are those of a step with only fresh ones."""

    cursor: bytes | None = None  # The latest that any of its batches had at first.
    is_whole: bool | None = None  # Whether it ends where such a cursor does. None if none is left.
    is_behind_source: bool = False
    batch: Any = None  # Only if so.

    def choose_cursor(self, given: bytes | None) -> bytes | None:
        return given if given is not None and self.keeps(given) else self.cursor

    def keeps(self, given: bytes) -> bool:
        """One that the script reads from its source would pass the batches that still wait."""
        return not self.is_whole and (not self.is_behind_source or carries(self.batch, given))


def carries(batch: object, cursor: bytes) -> bool:
    if isinstance(batch, dict):
        batch = tuple(batch.values())
    if isinstance(batch, tuple):
        return any(carries(it, cursor) for it in batch)
    return isinstance(batch, bytes) and batch == cursor
