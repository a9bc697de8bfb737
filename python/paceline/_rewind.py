"""Takes a loop's batches back with the job, when that is rolled back."""

from array import array
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Any

from paceline._bookmark import Bookmark
from paceline._errors import RolledBack
from paceline._step import Step


class Rewinder:
    """Knows how many of the batches each saved step had used up."""

    def __init__(self, bookmark: Bookmark, batches: Iterable[Any]) -> None:
        self._bookmark = bookmark
        self._may_index = may_index(batches)
        self.loop = bookmark.note_loop()
        self._rollback, saved = bookmark.position()
        self._trained_below = bookmark.history.pushed or saved  # It begins after pending steps too.
        self.is_lost = bookmark.was_moved()  # The batches were chosen by a cursor that is undone.
        self.used = 0
        self._saved_end = 0  # Of its own last saved step.
        self._clocks, self._counts = array("q", [self._trained_below]), array("q", [0])

    def note_saved(self, step: Step, used: int) -> None:
        """`used` counts the batches up to the step's last."""
        self.used = max(self.used, used)
        self._trained_below = self._saved_end = step.clock + 1
        if self._may_index:
            self._clocks.append(self._trained_below)
            self._counts.append(self.used)

    def forget_drops(self) -> None:
        """Once no step is on its way. A rollback can undo only those that were saved."""
        self._bookmark.ends.take_back(self.loop, self._saved_end)

    def is_due(self) -> bool:
        return self.is_lost or self._bookmark.position().rollback != self._rollback

    def rewind(self, batches: Iterable[Any]) -> Iterator[Any] | None:
        """The batches from the checkpoint's position on, or None to go on as before."""
        self._rollback = self._bookmark.position().rollback
        trained_below = self._bookmark.history.base
        self._bookmark.note_followed(self._rollback)
        if trained_below == self._trained_below and not self.is_lost:
            return None
        self._trained_below = trained_below
        sequence = batches if can_index(batches) else None
        # A step that the loop's body began itself belongs to the batch in hand.
        place = self._bookmark.history.last_kept(self._clocks) or 0
        is_exact = sequence is not None and self._clocks[place] == trained_below
        self.is_lost |= self._bookmark.is_used and not is_exact
        if self.is_lost or sequence is None:
            self._bookmark.ends.note_known(self._rollback)
        if self.is_lost:
            raise RolledBack(
                "the job was rolled back to a place in the data that this loop cannot return to: "
                "begin another loop from worker.cursor"
            )
        if sequence is None:
            raise RolledBack(
                "a rollback has undone batches of this loop, and only a pass, a list or another "
                "sequence can go back to them. Start the script again. To go on without them, as "
                "in a stream, catch this error and ask the same iterator again"
            )
        self.used = self._counts[place]
        self._saved_end = self._clocks[place] if place else 0
        self._bookmark.ends.take_back(self.loop, self._saved_end)
        return islice(sequence, self.used, None)


def may_index(batches: Any) -> bool:
    return hasattr(batches, "__getitem__") and hasattr(batches, "__len__")


def can_index(batches: Any) -> bool:
    """Iterating anything else again might go on where it was, and skipping would lose data."""
    if not may_index(batches):
        return False
    try:
        batches[0]
    except (NotImplementedError, TypeError):  # An IterableDataset inherits a method that raises.
        return False
    except LookupError:  # It is empty, or a mapping.
        pass
    return True
