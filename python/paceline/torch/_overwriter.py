"""Writes a script's changes to the job: whole, once, and over no step that it has not seen."""

import logging
import math
import secrets
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

import paceline
from paceline._conditions import Atom, Condition, Conflict, assign_if
from paceline._errors import Error, InvalidArgument, RolledBack
from paceline.torch._built_on import builds_on
from paceline.torch._changes import Change, Changes
from paceline.torch._early_loads import EarlyLoads
from paceline.torch._edit_log import Edit, EditLog
from paceline.torch._entries import TOPIC as ENTRIES
from paceline.torch._entries import record_of
from paceline.torch._first_step import await_rank_0, was_left_behind
from paceline.torch._first_weights import first_launch
from paceline.torch._launches import Launch
from paceline.torch._mirror import Mirror
from paceline.torch._redone import Redone
from paceline.torch._repeats import Repeat, Repeats
from paceline.torch._roll import Roll
from paceline.torch._stored import EDITS
from paceline.torch._transfer import Floats

_log = logging.getLogger("paceline")


class Origin(NamedTuple):
    """Where and when a script began to make a change."""

    line: str
    since: int  # A later rollback has undone what it began from.
    edits: Collection[int] = ()  # Those that it began from.
    min_clock: int = 0  # It began from every step below this one.
    loaded: int | None = None  # A checksum of what load_state_dict() was given.
    is_repeatable: bool = False
    site: int = 0  # A checksum of the calls that led to a load.
    used_at: int = -1  # The mirror's, before the change.


class Overwriter:
    def __init__(
        self, mirror: Mirror, worker: paceline.Worker, rank: int | None, job_had_trained: bool
    ) -> None:
        self._mirror, self._worker, self._rank = mirror, worker, rank
        self._job_had_trained = job_had_trained
        self.epoch: str | None = None
        self.in_loop = False
        self._loops = 0
        self.redone = Redone()
        log = EditLog.read(mirror.observer)
        self._repeats = Repeats(log, Roll(worker, mirror.observer).has)
        self.early_loads = EarlyLoads(mirror, worker, log)
        if not job_had_trained:
            self.early_loads.note_warm_starts(log)
        self._launch = Launch(worker, mirror.observer, rank)
        self._follows_edits = any(it.is_before_all for it in log.edits)

    def begin_loop(self) -> None:
        log = EditLog.read(self._mirror.observer)
        if log.pieces_left:
            raise Error(
                f"worker '{log.edits[-1].worker}' has overwritten only part of the job's weights. "
                "Load them all in `with optimizer.editing():`, or roll the job back"
            )
        if not (self._loops or self._job_had_trained or self._rank is None):
            await_rank_0(self._worker, self._mirror.observer, self._rank, self._mirror.entries)
            log = EditLog.read(self._mirror.observer)
        self._loops += 1
        self._launch.begin_loop()
        self._repeats.begin_loop(log)
        self.early_loads.begin_loop(log)

    def end_loop(self, has_stepped: bool, has_finished_pass: bool, timeout: float | None) -> None:
        if self._follows_edits:
            self._launch.take_over()
        log = EditLog.read(self._mirror.observer, timeout) if has_stepped else None
        self._repeats.end_loop(log, has_finished_pass)

    def note_end_of_data(self) -> None:
        self._launch.is_amid_data = False

    def note_step(self, step: paceline.Step) -> None:
        self._repeats.last_clock = step.clock
        self.redone.note_step(step._ticket)
        self.early_loads.go_on(self._mirror.version)

    @property
    def has_looped(self) -> bool:
        return self._loops > 0

    def overwrite(self, changes: Changes, origin: Origin) -> None:
        """For an edit, or a load by a worker that has trained."""
        edit, is_partial = self._describe(changes, origin, is_warm_start=False), False
        if not self._is_due(edit, origin):
            return changes.discard()
        # For a late rank, or after a restart, the same lines may find something to change.
        is_noted = not self.in_loop and (edit.is_load or edit.at_start or edit.epoch is not None)
        while True:
            log = EditLog.read(self._mirror.observer)
            try:
                repeat = self._repeat_of(edit, log, origin.is_repeatable)
                if not (edit.is_load or self.in_loop):
                    self.early_loads.before_repeat(log, repeat.ids, origin.used_at)
            except Error:
                changes.discard()
                raise
            if repeat.ids or repeat.tables:
                self._repeats.note_matched(repeat)
                changes.discard_in(repeat.tables)
                if not changes:
                    return changes.discard() if repeat.tables else None
                for table in repeat.tables:
                    del edit.footprints[table]
                    edit.landings.pop(table, None)
                    edit.passages.pop(table, None)
                is_partial = True
            if not (changes or is_noted):
                return None
            # Two differences from one base would add up, so there the later edit wins.
            contested = {
                table for it in log.edits if it.id not in origin.edits for table in it.footprints
            }
            merges = None if edit.is_load else contested
            conflict = self._write(changes, edit, log, Condition(origin.since), merges)
            if conflict == Conflict.ROLLED_BACK:
                self.redone.note_undone(edit)
                return self.undo(may_raise=not self.in_loop)
            if not conflict:
                return self._mirror.update() if is_partial else None

    def warm_start(self, changes: Changes, origin: Origin) -> bool:
        """False, with the changes still in the model, if they would erase a step."""
        edit, untrained = self._describe(changes, origin, is_warm_start=True), True
        if edit.is_load and (first := first_launch(self._mirror.observer)):
            edit.launch = first.launch
        is_partial = False
        while True:
            log = EditLog.read(self._mirror.observer)
            untrained = untrained and not was_left_behind(self._mirror.observer)
            if self._is_made(edit, log, untrained):
                if self._job_had_trained:
                    _log.warning("the job began with these weights, and goes on from its own")
                changes.discard()
                return True
            if scaled := set() if self._job_had_trained else self._already_scaled(edit, log):
                changes.discard_in(scaled)
                if not changes:
                    changes.discard()
                    return True
                edit, is_partial = self._describe(changes, origin, is_warm_start=True), True
            if not untrained and not self._erases_no_step(changes):
                return False
            self._refuse_load_from_peers(changes, edit, log, origin.used_at)
            self._refuse_second_time(changes, edit, log)
            condition = Condition(origin.since, untrained=untrained)
            conflict = self._write(changes, edit, log, condition, merges=None)
            if conflict == Conflict.ROLLED_BACK:
                self.undo(may_raise=True)
            if not conflict:
                if is_partial:
                    self._mirror.update()
                return True
            untrained &= conflict != Conflict.TRAINED

    def save(self, changes: Changes, may_raise: bool, timeout: float | None) -> None:
        """For buffers and entries that were changed outside any step."""
        changes.require_readable()
        atoms = [it.atom(it.new) for it in changes.weights()] + self._records(changes)
        condition = Condition(self._mirror.since, written=[ENTRIES] * bool(changes.entries))
        if assign_if(self._worker, atoms, condition, timeout).conflict:
            return self.undo(may_raise, timeout)
        return changes.note_written()

    def undo(self, may_raise: bool, timeout: float | None = None) -> None:
        self._mirror.note_write()
        self._mirror.refresh(timeout)
        text = "the job was rolled back before it had this script's changes to the model"
        if may_raise:
            raise RolledBack(f"{text}. The model now has the job's values: make them again")
        _log.warning("%s, which are undone with the rest", text)

    def _is_due(self, edit: Edit, origin: Origin) -> bool:
        step = self._mirror.step
        ticket = self.redone.latest if step is None else step._ticket
        if not self.in_loop or ticket is None or origin.is_repeatable or origin.loaded is not None:
            return True
        return self.redone.is_due(edit, ticket, self._worker.rolled_back_at)

    def _repeat_of(self, edit: Edit, log: EditLog, is_repeatable: bool) -> Repeat:
        repeat = Repeat() if is_repeatable else self._repeats.of(edit, log)
        if not edit.is_before_all:
            return repeat
        is_warm_start = edit.is_load and not self._job_had_trained
        if edit.footprints.keys() - repeat.tables and not (is_warm_start or is_repeatable):
            for earlier in self._repeats.earlier_tries(edit, log)[-1:]:
                if self._launch.was_cut_off(earlier):
                    raise InvalidArgument(
                        f"an earlier launch changed the weights at {earlier.line}, and then failed "
                        "or did not end by worker.close(). If this is its restart, leave "
                        "the block out this time. To make it once for each run, put it in `for _ "
                        "in optimizer.epochs(name_of_this_edit, 1):`. To make it in every launch, "
                        "write editing(repeatable=True)"
                    )
        self._launch.add({edit.id, *repeat.ids}, self._mirror.since)
        return repeat

    def _describe(self, changes: Changes, origin: Origin, is_warm_start: bool) -> Edit:
        changes.require_readable()
        step = self._mirror.step
        is_relative = origin.loaded is None and not is_warm_start
        follows_steps = step is None and (self.in_loop or (self._loops and self.epoch))
        return Edit(
            id=secrets.randbits(48),
            worker=self._worker.name,
            rank=self._rank,
            line=origin.line,
            epoch=self.epoch,
            turn=0 if self.in_loop else self._repeats.next_turn(self.epoch, origin.line),
            loop=self._loops if self.in_loop else None,
            clock=None if step is None else step.clock,
            at_start=not self._loops,
            is_warm_start=is_warm_start,
            is_load=origin.loaded is not None,
            checksum=changes.checksum() if origin.loaded is None else origin.loaded,
            footprints=changes.footprints(),
            entries=list(changes.entries),
            min_clock=origin.min_clock,
            last_clock=self._repeats.last_clock,
            landings=changes.landings() if is_relative and follows_steps else {},
            factors=changes.factors() if is_warm_start and origin.loaded is None else {},
            passages=changes.passages() if is_relative else {},
            stepped_at=self.early_loads.stepped_at,
            count=self.early_loads.count_at(origin.site),
            site=origin.site,
        )

    def _refuse_load_from_peers(
        self, changes: Changes, edit: Edit, log: EditLog, used_at: int
    ) -> None:
        """Such a warm start may be computed from the other's, and so count twice."""
        twins = (it for it in log.whole if edit.is_load and it.is_load and it.is_at(edit))
        for it in (it for it in twins if it.launch == edit.launch):
            is_other = it.site == edit.site and it.checksum != edit.checksum and edit.is_like(it)
            if is_other and 0 < it.version <= used_at and self._repeats.is_of_peer(edit, it):
                changes.discard()
                raise InvalidArgument(
                    f"this worker used the weights after worker '{it.worker}' had loaded its warm "
                    f"start at {it.line}, and now loads others there. Ranks share one model, so a "
                    "warm start that builds on the weights would count twice. Make it before the "
                    "optimizer, or on rank 0 alone"
                )

    def _is_made(self, edit: Edit, log: EditLog, untrained: bool) -> bool:
        """A warm start is written again if that erases neither a step nor a peer's edit."""
        loads = (it for it in log.whole if it.is_load and it.checksum == edit.checksum)
        if edit.epoch and not untrained and any(it.is_at(edit) for it in loads):
            return True
        same = [it for it in log.edits if self._is_same_start(edit, it)]
        if log.pieces_left or not same:
            return False
        if not untrained:
            return True
        if edit.is_load and not log.over(same[-1]) and not self._repeats.is_of_peer(edit, same[-1]):
            return False  # This launch may have started the job afresh since.
        are_peers = all(self._repeats.is_of_peer(edit, it) for it in log.over(same[-1]))
        return are_peers and self._repeats.still_holds(edit, same[-1], log)

    def _already_scaled(self, edit: Edit, log: EditLog) -> set[str]:
        """The tables in which this worker would scale another's scaled starting weights again."""
        latest = {table: it for it in log.whole for table in it.footprints}
        return {
            table
            for table, factor in edit.factors.items()
            if (other := latest.get(table))
            and not self._repeats.has_matched(other)
            and other.footprints[table] == edit.footprints[table]
            and math.isclose(other.factors.get(table, 0), factor, rel_tol=1e-6)
        }

    def _refuse_second_time(self, changes: Changes, edit: Edit, log: EditLog) -> None:
        """A relaunch has the job's weights, which hold its script's first change by hand."""
        if self._job_had_trained or edit.is_load or not edit.line:
            return
        latest = {table: it for it in log.whole for table in it.footprints}
        for change in changes.weights():
            if (other := latest.get(change.table)) is None or other.line != edit.line:
                continue
            if not self._repeats.is_of_peer(edit, other) and builds_on(change, edit, other):
                changes.discard()
                raise InvalidArgument(
                    f"an earlier launch of this script changed {change.table} by hand, and this "
                    "one builds on the result, so the change would count twice. Start a new job, "
                    "and change starting weights before making the optimizer. If it is meant to "
                    "come on top, make it in `with optimizer.editing():`"
                )

    def _is_same_start(self, edit: Edit, other: Edit) -> bool:
        """A restart with nobody else at work is told, since it may be a second experiment."""
        is_alone = self._job_had_trained and not self._rank and self._worker.live_workers <= 1
        if not other.is_warm_start or other.worker == edit.worker or is_alone:
            return False
        if other.checksum == edit.checksum:
            return True
        # Ranks that draw their weights by hand start from rank 0's.
        by_hand = not edit.is_load and not other.is_load and bool(self._rank) and other.rank == 0
        return by_hand and edit.footprints.keys() <= other.footprints.keys()

    def _erases_no_step(self, changes: Changes) -> bool:
        """As with a frozen layer, which one rank loads while the others take their first steps."""
        mirror = self._mirror
        if self._job_had_trained:
            return False
        trained, weights = mirror.trained_tables(), changes.weights()
        if any(it.table in trained for it in weights):
            return False
        mirror.entries.fill(mirror.observer, overwrite=False)
        buffers = [it for it in weights if it.table in changes.buffers]
        present = mirror.observer.read({it.table: None for it in buffers})
        is_still = all(np.array_equal(present[it.table], it.old) for it in buffers)
        return is_still and not changes.entries.keys() & mirror.entries.places.keys()

    def _records(self, changes: Changes) -> list[Atom]:
        kept = self._mirror.entries.kept
        return [kept.atom(record_of(name), value) for name, value in changes.entries.items()]

    def _write(
        self,
        changes: Changes,
        edit: Edit,
        log: EditLog,
        condition: Condition,
        merges: Collection[str] | None,
    ) -> Conflict:
        """Unless `merges` is None, steps since the read are kept, but in those tables' changes."""
        is_between_loops = not (edit.at_start or self.in_loop)
        is_watched = (edit.count or edit.is_warm_start) if edit.is_load else is_between_loops
        if is_watched and (changes.parameters or changes.rows):
            edit.version = self.early_loads.next_version()
        records = [*self._records(changes), log.atom_with(edit)]
        written = [EDITS, *[ENTRIES] * bool(changes.entries)]
        condition = condition._replace(base=log.version, watched=[EDITS], written=written)
        if conflict := self._send(changes.weights(), records, condition, merges):
            return conflict
        self._repeats.note_written(edit, log)
        changes.note_written()
        self._mirror.forget_rows()
        self._mirror.note_write()
        return Conflict.NONE

    def _send(
        self,
        weights: list[Change],
        records: list[Atom],
        condition: Condition,
        merges: Collection[str] | None,
    ) -> Conflict:
        if merges is None or not weights:
            atoms = [it.atom(it.new) for it in weights]
            return assign_if(self._worker, atoms + records, condition).conflict
        present, tables = _read(self._mirror.observer, weights), self._mirror.observer.tables()
        is_averaged = self._mirror.is_averaged
        merged = [
            it.merged(now, not is_averaged and it.table not in merges, tables[it.table].bf16)
            for it, now in zip(weights, present, strict=True)
        ]
        atoms = [it.atom(values) for it, values in zip(weights, merged, strict=True)]
        exact = condition._replace(unchanged=True)
        conflict = assign_if(self._worker, atoms + records, exact).conflict
        if conflict != Conflict.CHANGED:
            return conflict
        # A busy job never stands still, so it gets the differences, which round.
        atoms = [it.atom(new - now) for it, new, now in zip(weights, merged, present, strict=True)]
        added = condition._replace(added={it.table for it in weights})
        return assign_if(self._worker, atoms + records, added).conflict


def _read(observer: paceline.Observer, weights: list[Change]) -> list[Floats]:
    dense = observer.read({it.table: None for it in weights if it.ids is None})
    return [
        dense[it.table] if it.ids is None else observer.read({it.table: it.ids})[it.table]
        for it in weights
    ]
