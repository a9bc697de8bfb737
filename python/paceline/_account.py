"""The batches that were drawn from a script's own source, and are not saved yet."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import tee
from types import GeneratorType
from typing import Any

from paceline._errors import StepDropped
from paceline._repeat import Repeat
from paceline._rewind import Rewinder
from paceline._spare import Spares, differs, is_standard
from paceline._step import Step, Ticket


@dataclass(eq=False)
class Entry:
    batch: Any  # No loop's body has had this object.
    number: int  # Among the source's batches.
    step: Step | None = None  # None while it waits for one.
    given: Any = None  # As the first body had it, if the source holds that object too.
    is_repeat: bool = False
    is_spent: bool = False  # A body has had an iterator or a graph in it, which has no copy.
    # These two are of a dropped step whose last batch it was.
    drop: Ticket | None = None
    cursor: bytes | None = None

    def acknowledge_drop(self) -> None:
        if self.drop is not None:
            self.drop._state(peek=False)


class Account:
    """A batch enters as it is drawn, and keeps its place until its step is saved.

    Each change is one assignment, or can be repeated, so Ctrl-C may come anywhere. It does not hold
    the source, which it may outlive.
    """

    def __init__(self, rewinder: Rewinder) -> None:
        self.rewinder = rewinder
        self.was_stopped = False  # A stop has ended its latest loop.
        self.source_holds_batches = False  # As a list does.
        self.source_has_position = True  # Which the script might read for its cursor.
        self.changed_below = 0  # One past the last of those that a body has changed in place.
        self._entries: list[Entry] = []
        self._fresh: list[Any] = []  # A batch on its way there.
        self._spares, self._early_copies = Spares(), Spares(of_buffers=True)
        self._was_interrupted = False  # The latest draw was.

    def waiting(self) -> list[Entry]:
        return [it for it in self._entries if it.step is None]

    def has_unseen_batch(self) -> bool:
        """One that was drawn, and that no loop's body has had."""
        return not all(it.is_repeat for it in self.waiting())

    def is_saved(self) -> bool:
        return all(it.step and it.step._ticket._fate() == "saved" for it in self._entries)

    def in_step(self, step: Step) -> list[Entry]:
        return [it for it in self._entries if it.step is step]

    def latest_batch(self) -> Any:
        """That has been handed out."""
        return next((it.batch for it in reversed(self._entries) if it.step is not None), None)

    def oldest_step(self) -> Step | None:
        return next((it.step for it in self._entries if it.step is not None), None)

    def used(self) -> int:
        """The batches of the steps that are saved or may yet be."""
        return self.rewinder.used + len(self._entries) - len(self.waiting())

    def draw(self, source: Iterator[Any], copies: bool) -> bool:
        """False if the source has run out. A copy is safe from a source that refills a buffer."""
        if not self._fresh:
            self._fetch(source)
        if not self._fresh:
            return False
        batch = self._early_copies.of(self._fresh[0]) if copies else self._fresh[0]
        entry = Entry(batch, self._entries[-1].number + 1 if self._entries else self.rewinder.used)
        self._entries, self._fresh = [*self._entries, entry], []
        return True

    def hand_out(self, step: Step) -> Any:
        """The first batch that waits."""
        entry = self.waiting()[0]
        if entry.is_repeat:
            step._mark_retry()
        if entry.is_spent:
            self._give_up(entry)
        step._repeat, batch = self._repeat_with_next(step._repeat), entry.batch
        if self.source_holds_batches and not entry.is_repeat:
            entry.given = batch
        if isinstance(batch, Iterator) and is_standard(batch):
            (batch, spare), is_spent = tee(batch), False
        else:
            spare = self._spares.of(batch)
            is_spent = self._spares.is_partial or isinstance(batch, Iterator)
        entry.batch, entry.step, entry.is_spent = spare, step, is_spent
        entry.acknowledge_drop()
        return batch

    def settle(self) -> None:
        """Between steps. The batches of one that was left unpushed, or was dropped, wait again."""
        for left in {it.step for it in self._entries}:
            if left is not None and left.ticket is None:
                self._take_back(left)
        while (step := self.oldest_step()) and (fate := step._ticket._fate()) != "pending":
            if fate == "dropped":
                self._take_back(step)
            else:
                self._strike_off(step)
            if fate == "unknown":  # Only the script can choose between twice and never.
                step._ticket.wait()  # It raises, and says why.

    def write_off(self) -> None:
        """The source has gone back, and gives the waiting batches again itself."""
        for entry in self.waiting():
            entry.acknowledge_drop()
        self._entries, self._fresh = [it for it in self._entries if it.step is not None], []

    def leave_out(self, entry: Entry) -> None:
        entry.acknowledge_drop()
        self._entries.remove(entry)

    def _repeat_with_next(self, before: Repeat) -> Repeat:
        entry, *later = self.waiting()
        if entry.cursor is not None:
            return Repeat(entry.cursor, is_whole=True)
        is_whole = False if any(it.cursor is not None for it in later) else None
        is_behind = self.source_has_position and any(it.is_repeat for it in later)
        return Repeat(before.cursor, is_whole, is_behind, entry.batch if is_behind else None)

    def _strike_off(self, step: Step) -> None:
        entries = self.in_step(step)
        for entry in entries:
            self._note_change(entry)
        self.rewinder.note_saved(step, entries[-1].number + 1)
        self._entries = [it for it in self._entries if it.step is not step]

    def _note_change(self, entry: Entry) -> None:
        if entry.given is not None and differs(entry.given, entry.batch):
            self.changed_below = max(self.changed_below, entry.number + 1)

    def _give_up(self, entry: Entry) -> None:
        self.leave_out(entry)
        raise StepDropped(
            "a batch was not saved, and cannot come again, since it holds an iterator or an "
            "autograd graph that the loop has had. Give that part as a list, or detach() it and "
            "run trained layers in the loop. If the loop goes on, it is without that batch"
        )

    def _take_back(self, step: Step) -> None:
        entries = self.in_step(step)
        if step.ticket is not None:
            entries[-1].drop, entries[-1].cursor = step.ticket, step._cursor
        for entry in entries:
            self._note_change(entry)
            entry.step, entry.is_repeat = None, True

    def _fetch(self, source: Iterator[Any]) -> None:
        was_interrupted, self._was_interrupted = self._was_interrupted, False
        try:
            self._fresh.extend(map(next, [source]))  # No signal's handler runs between the two.
        except KeyboardInterrupt:
            self._was_interrupted = True
            raise
        if was_interrupted and not self._fresh and isinstance(source, GeneratorType):
            raise StepDropped(
                "Ctrl-C has come inside the generator of these batches, which ends it, so the rest "
                "are not trained. Begin a loop over a new one, as from worker.cursor"
            )
