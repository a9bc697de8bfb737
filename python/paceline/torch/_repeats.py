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
        self._has_finished_pass = False  # Then every step had been saved before any loop ended.
        self.last_clock = -1  # Of this worker's steps.
        self._turns: Counter[tuple[str | None, str]] = Counter()

    def begin_loop(self, log: EditLog) -> None:
        self._before_loop = log.ids
        self._matched &= log.ids

    def end_loop(self, trained_on: EditLog | None, has_finished_pass: bool) -> None:
        self._has_finished_pass = has_finished_pass
        self._known |= self._before_loop
        if trained_on is not None:
            self._trained_on = trained_on.ids

    def next_turn(self, epoch: str | None, line: str) -> int:
        self._turns[epoch, line] += 1
        return self._turns[epoch, line]

    def has_matched(self, other: Edit) -> bool:
        """This worker's own edits too."""
        return other.id in self._matched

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
        self._refuse_further_places(edit, others)
        if edit.loop is not None:
            return self._in_loop(edit, [it for it in others if it.loop is not None])
        others = [it for it in others if it.loop is None and it.epoch == edit.epoch]
        if edit.epoch is not None:
            return self._in_epoch(edit, others)
        return self._between_loops(edit, others)

    def earlier_tries(self, edit: Edit, log: EditLog) -> list[Edit]:
        """The edits of earlier launches that a restart would be making again with this one."""
        others = [it for it in log.whole if it.is_before_all and it.id not in self._matched]
        if edit.is_load:
            others = [it for it in others if it.is_load and it.checksum == edit.checksum]
        else:  # The script may have been mended since, which moves its lines.
            others = [it for it in others if not it.is_load and _may_be_one(edit, it)]
        return [it for it in others if not self.is_of_peer(edit, it)]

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

    def _refuse_further_places(self, edit: Edit, others: list[Edit]) -> None:
        """An edit that chooses its places by their values, as pruning does, finds others now."""
        for it in others:
            is_here = it.is_at(edit) and (it.loop is None) == (edit.loop is None)
            for table in edit.passages if is_here else ():
                is_further = edit.footprints[table] != it.footprints.get(table)
                if is_further and edit.continues(it, table) and self.is_of_peer(edit, it):
                    raise InvalidArgument(
                        f"worker '{it.worker}' has just changed other places of {table} at "
                        f"{edit.line}. Ranks share one model, so a change such as pruning would "
                        "count twice: make it on one rank. If each rank has places of its own, "
                        "write editing(repeatable=True)"
                    )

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
        others = [it for it in others if edit.is_like(it)]
        if edit.clock is not None:
            return _joined(edit, _without_later_turns(edit, others))
        # It follows this worker's step, which a projection must cover.
        repeat = _joined(edit, [it for it in others if it.min_clock > self.last_clock])
        early = [it for it in others if it.last_clock >= self.last_clock >= it.min_clock]
        # No step has moved these since, so a projection would change nothing.
        still = {table for it in early for table in edit.passages if edit.continues(it, table)}
        repeat = repeat._replace(tables=repeat.tables | still)
        for table in edit.landings.keys() - repeat.tables:
            same = [it for it in early if _moves_same_weights(edit, it, table)]
            if same and not any(edit.lands_as(it, table) for it in same):
                raise InvalidArgument(
                    f"worker '{same[-1].worker}' changed {table} at {edit.line} before this "
                    "worker's step was saved. A decay would now count twice: make it before "
                    "step(), or on one rank. For a projection, write editing(repeatable=True)"
                )
        return repeat

    def _in_epoch(self, edit: Edit, others: list[Edit]) -> Repeat:
        alike = [it for it in others if it.line == edit.line and edit.is_like(it)]
        if own := [it for it in others if it.is_at(edit) and edit.has_maker_of(it)]:
            repeat = Repeat.whole(edit, *own, *(it for it in alike if it.is_at(edit)))
        else:
            repeat = _joined(edit, alike[:1])
        # A worker that was restarted, or was not waited for, has taken steps since a projection.
        made = [it for it in others if it.id in repeat.ids]
        if self._has_finished_pass or not repeat.ids <= self._trained_on:
            return repeat
        due = {
            table
            for table in repeat.tables
            for it in made
            if edit.lands_as(it, table, for_sure=True)
        }
        return repeat._replace(tables=repeat.tables - due)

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


def _may_be_one(edit: Edit, other: Edit) -> bool:
    is_in_same_file = edit.line.rpartition(":")[0] == other.line.rpartition(":")[0]
    has_same_table = not edit.footprints.keys().isdisjoint(other.footprints)
    return edit.line == other.line or (is_in_same_file and has_same_table)


def _moves_same_weights(edit: Edit, other: Edit, table: str) -> bool:
    if table not in other.landings or edit.footprints[table] != other.footprints.get(table):
        return False
    return edit.landings[table].places == other.landings[table].places


def _without_later_turns(edit: Edit, others: list[Edit]) -> list[Edit]:
    """A step of several batches may have the same edit for each."""
    kept: list[Edit] = []
    for other in others:
        earlier = (it for it in kept if it.clock == other.clock == edit.clock)
        if not any(it.footprints == other.footprints == edit.footprints for it in earlier):
            kept.append(other)
    return kept


def _joined(edit: Edit, others: list[Edit]) -> Repeat:
    tables = {
        table for it in others for table, _ in it.footprints.items() & edit.footprints.items()
    }
    return Repeat(frozenset(tables), frozenset(it.id for it in others))
