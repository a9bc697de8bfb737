"""Tells a script's change from one that the job already has."""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from paceline._errors import InvalidArgument
from paceline.torch._edit_log import Edit, EditLog


class Repeat(NamedTuple):
    tables: frozenset[str] = frozenset()  # Whose changes the job has.
    ids: frozenset[int] = frozenset()  # Of the edits that this one accounts for.

    @staticmethod
    def whole(edit: Edit, *others: Edit) -> "Repeat":
        return Repeat(frozenset(edit.footprints), frozenset(it.id for it in others))


class Repeats:
    """Under DDP each rank changes a model of its own. Here a late one would change the result.

    Two edits are one if they are made at the same point of a run: in one step, in one epoch, or
    between the same loops. A worker matches each of the job's edits once at most.
    """

    def __init__(self, log: EditLog, is_connected: Callable[[str], bool]) -> None:
        self._is_connected = is_connected
        self._older = log.ids  # They may be of an earlier launch.
        self._known = log.ids  # This worker has since come through a whole loop.
        self._before_loop: set[int] = set()
        self._trained_on: set[int] = set()
        self._matched: set[int] = set()
        self.last_clock = -1  # Of this worker's steps.
        self._turns: Counter[tuple[str | None, str]] = Counter()

    def begin_loop(self, log: EditLog) -> None:
        self._before_loop = log.ids
        self._matched &= log.ids

    def end_loop(self, trained_on: EditLog | None) -> None:
        self._known |= self._before_loop
        if trained_on is not None:
            self._trained_on = trained_on.ids

    def next_turn(self, epoch: str | None, line: str) -> int:
        self._turns[epoch, line] += 1
        return self._turns[epoch, line]

    def note_matched(self, repeat: Repeat) -> None:
        self._matched |= repeat.ids

    def note_written(self, edit: Edit, log: EditLog) -> None:
        self._matched.add(edit.id)
        same = [it for it in log.whole if edit.is_absolute and it.checksum == edit.checksum]
        if same:  # It has undone the edits that followed the same load, so they are due again.
            undone = [it for it in log.over(same[0], edit.footprints) if not it.is_absolute]
            self._matched.update(it.id for it in undone if edit.epoch is None or self._is_new(it))

    def of(self, edit: Edit, log: EditLog) -> Repeat:
        """It raises where a repeat may also be meant as a second edit."""
        others = [it for it in log.whole if it.id not in self._matched]
        if edit.is_load:
            return self._of_load(edit, [it for it in others if it.is_load], log)
        others = [it for it in others if not it.is_absolute]
        if edit.loop is not None:
            return self._in_loop(edit, [it for it in others if it.loop is not None])
        others = [it for it in others if it.loop is None and it.epoch == edit.epoch]
        if edit.epoch is not None:
            return self._in_epoch(edit, others)
        return self._between_loops(edit, others)

    def still_holds(self, edit: Edit, load: Edit, log: EditLog) -> bool:
        """Whether only other workers' edits, which this one has yet to come to, have followed."""
        later = log.over(load, edit.footprints)
        return not any(it.is_absolute or it.id in self._matched for it in later)

    def is_of_peer(self, edit: Edit, other: Edit) -> bool:
        """Whether it is by another worker of this launch."""
        if self._is_new(other):
            return True
        return not edit.has_maker_of(other) and self._is_connected(other.worker)

    def _is_new(self, other: Edit) -> bool:
        return other.id not in self._older

    def _of_load(self, edit: Edit, others: list[Edit], log: EditLog) -> Repeat:
        """A load that is written twice does no harm but to the steps and edits in between."""
        others = [it for it in others if it.id not in self._trained_on and it.epoch == edit.epoch]
        for it in (it for it in others if it.checksum == edit.checksum):
            if edit.epoch is not None and edit.loop is None and not self._is_new(it):
                is_repeat = edit.at_start or self.still_holds(edit, it, log)
            else:
                is_alike = it.line == edit.line and self._is_open(edit, it)
                is_repeat = is_alike and self.still_holds(edit, it, log)
            if is_repeat:
                return Repeat.whole(edit, it)
        return Repeat()

    def _is_open(self, edit: Edit, other: Edit) -> bool:
        """Whether this worker has yet to pass the point at which the other was made."""
        if edit.loop is not None:
            is_this_loop = self._is_new(other) and other.loop == edit.loop
            is_this_step = edit.clock is not None and other.clock == edit.clock
            return other.id not in self._before_loop or is_this_loop or is_this_step
        if edit.at_start and other.at_start:
            return self.is_of_peer(edit, other)
        return other.id not in self._known

    def _in_loop(self, edit: Edit, others: list[Edit]) -> Repeat:
        others = [it for it in others if it.line == edit.line and self._is_open(edit, it)]
        if edit.clock is None:  # It follows this worker's step, which a projection must cover.
            others = [it for it in others if it.min_clock > self.last_clock]
        return _joined(edit, [it for it in others if edit.is_like(it)])

    def _in_epoch(self, edit: Edit, others: list[Edit]) -> Repeat:
        alike = [it for it in others if it.line == edit.line and edit.is_like(it)]
        if own := [it for it in others if it.is_at(edit) and edit.has_maker_of(it)]:
            return Repeat.whole(edit, *own, *(it for it in alike if it.is_at(edit)))
        return _joined(edit, alike[:1])

    def _between_loops(self, edit: Edit, others: list[Edit]) -> Repeat:
        alike = [it for it in others if it.line == edit.line and edit.is_like(it)]
        # Of the older ones, only the latest can be of this launch.
        latest = {it.turn: it for it in alike}
        alike = [it for it in alike if self._is_new(it) or latest[it.turn] is it]
        if (first := next((it for it in alike if self._is_open(edit, it)), None)) is None:
            return Repeat()
        repeat = _joined(edit, [first])
        is_same = first.checksum == edit.checksum or (edit.at_start and first.at_start)
        if repeat.tables and not is_same:
            self.note_matched(repeat)
            raise InvalidArgument(
                f"worker '{first.worker}' has already changed the job's weights at {edit.line}. "
                "Ranks share one model, so this would change them twice. Make the change on one "
                "rank, or in an epoch of optimizer.epochs()"
            )
        return repeat


def _joined(edit: Edit, others: list[Edit]) -> Repeat:
    tables = {
        table for it in others for table, _ in it.footprints.items() & edit.footprints.items()
    }
    return Repeat(frozenset(tables), frozenset(it.id for it in others))
