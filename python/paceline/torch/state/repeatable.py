"""Writes a repeatable edit, as if at the version that its block began from.

So the steps since stay on top of it, and so does an edit that began from a later version.
"""

import numpy as np

from paceline._conditions import Atom, Condition, Conflict, assign_if
from paceline._errors import InvalidArgument
from paceline._kept import Floats
from paceline.torch.model.pin import Pin
from paceline.torch.state.edit_log import EditLog, Moves
from paceline.torch.state.edits import has_same_start
from paceline.torch.state.records import LAST_EDIT, START, Records
from paceline.torch.state.weight_change import Change, is_of_weights, weights_in

_PLAIN_ASSIGNMENT = "assign"  # The library marks this name as written by each Worker.assign.


class _Pending:
    """What is left to write of one table's change."""

    def __init__(self, change: Change, pin: Pin) -> None:
        self.table, self._change, self._version = change.table, change, pin.version
        keys = np.array([0] if change.keys is None else change.keys).astype(np.int64)
        self._wanted = change.values.reshape(len(keys), -1)
        self._expected = self._now = self._read(pin)  # The first leaves out all steps.
        is_changed = self._wanted != self._now
        self.moves = Moves(keys, is_changed, self._wanted - self._now)

    def allow_for(self, other: Moves, its_version: int) -> None:
        """For an edit that the job has taken since the block began."""
        keys, is_changed, added = self.moves
        _, own, theirs = np.intersect1d(keys, other.keys, return_indices=True)
        if its_version > self._version:
            is_changed[own] &= ~other.is_changed[theirs]
        else:
            added[own] -= other.added[theirs]
            self._expected[own] += other.added[theirs]
            is_changed &= added != 0

    def look_at(self, newest: Pin) -> None:
        self._now, is_changed = self._read(newest), self.moves.is_changed
        is_changed &= self._now != self._wanted

    def require_unmoved(self) -> None:
        if (self._now != self._expected)[self.moves.is_changed].any():
            raise InvalidArgument(
                f"the job has nothing of this repeatable edit, since '{self.table}' has changed "
                "during its block, and an assignment, a named edit or too many others have come "
                "meanwhile. Make it again or on one rank only, or write editing(name) between loops"
            )

    def assignment(self) -> Atom:
        return self._change.atom(np.where(self.moves.is_changed, self._wanted, self._now))

    def addition(self) -> Atom:
        return self._change.atom(np.where(self.moves.is_changed, self.moves.added, 0))

    def _read(self, pin: Pin) -> Floats:
        return self._change.read(pin).reshape(self._wanted.shape).copy()


@np.errstate(invalid="ignore")  # A mask may hold infinities.
def write_repeatable(records: Records, pin: Pin, atoms: list[Atom]) -> bool:
    """False if the weights that the block began from have been rolled back or replaced."""
    if not atoms:
        return True
    pending = [_Pending(it, pin) for it in weights_in(atoms)]
    exact = [it for it in atoms if not is_of_weights(it)]
    log = EditLog(records, pin)
    while True:
        newest = Pin(records.observer)
        if not has_same_start(records, pin):
            return False
        undisturbed = Condition(pin.version, pin.version, watched=[_PLAIN_ASSIGNMENT])
        disturbance = assign_if(records.worker, [], undisturbed).conflict
        if disturbance == Conflict.ROLLED_BACK:
            return False
        earlier, log = log, EditLog(records, newest)
        pending = _catch_up(pending, earlier, log, newest, was_assigned=bool(disturbance))
        if not pending and len(exact) == 1:  # That is the stamp, which comes with every change.
            return True
        rest = [*exact, *log.atoms(pin.version, {it.table: it.moves for it in pending})]
        watched, written = [LAST_EDIT, START, _PLAIN_ASSIGNMENT], [LAST_EDIT]
        condition = Condition(pin.version, newest.version, watched=watched, written=written)
        if (conflict := _commit(records, pending, rest, condition)) != Conflict.WRITTEN:
            return not conflict


def _catch_up(
    pending: list[_Pending], earlier: EditLog, log: EditLog, newest: Pin, was_assigned: bool
) -> list[_Pending]:
    for version, moves in log.edits_since(earlier):
        for each in pending:
            if each.table in moves:
                each.allow_for(moves[each.table], version)
    for each in pending:
        each.look_at(newest)
        if was_assigned or not log.has_all_since(earlier):
            each.require_unmoved()
    return [it for it in pending if it.moves.is_changed.any()]


def _commit(
    records: Records, pending: list[_Pending], rest: list[Atom], condition: Condition
) -> Conflict:
    """It assigns if no step has come, since a sum may be off by a rounding."""
    unstepped = condition._replace(no_step_since=condition.since)
    atoms = [it.assignment() for it in pending]
    conflict = assign_if(records.worker, atoms + rest, unstepped).conflict
    if conflict != Conflict.TRAINED:
        return conflict
    _require_lasting_rows(records, [it.table for it in pending])
    adding = condition._replace(added=[it.table for it in pending])
    return assign_if(records.worker, [it.addition() for it in pending] + rest, adding).conflict


def _require_lasting_rows(records: Records, tables: list[str]) -> None:
    """Nothing shows whether a row was forgotten and has come back, and a change would spoil it."""
    for name, table in records.observer.tables().items():
        if name in tables and (table.expire_after or table.max_rows):
            raise InvalidArgument(
                "the job has nothing of this repeatable edit, since other workers have stepped "
                f"during its block, and '{name}' may have forgotten rows by its expire_after or "
                "max_rows. Write editing(name) between loops, or clamp the rows that you look up"
            )
