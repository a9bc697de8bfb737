"""Writes a repeatable edit. It waits for nobody, and replaces nothing that others have saved."""

from collections.abc import Callable
from typing import Any

from paceline._conditions import Atom, Condition, Conflict, assign_if
from paceline._errors import InvalidArgument
from paceline.torch.model.layout import new_stamp
from paceline.torch.model.mirror import Mirror
from paceline.torch.model.pin import Pin
from paceline.torch.state.edit_log import EditLog
from paceline.torch.state.edits import has_same_start, pin_of
from paceline.torch.state.pending import PendingEntry, PendingWeights
from paceline.torch.state.records import LAST_EDIT, START, Records
from paceline.torch.state.weight_change import PLAIN_ASSIGNMENTS, weights_in


class RepeatableEdit:
    """What a block has changed. It `is_alone` if nobody else makes it, and no later batch."""

    def __init__(self, records: Records, mirror: Mirror, is_alone: Callable[[], bool]) -> None:
        self._records, self._is_alone = records, is_alone
        self._pin = self._newest = pin = pin_of(mirror)
        self._weights = [PendingWeights(it, pin) for it in weights_in(mirror.changes())]
        self._entries = [PendingEntry(*it, pin) for it in mirror.changed_entries().items()]
        self.has_written = False

    def write(self) -> bool:
        """False if the weights that the block began from have been rolled back or replaced."""
        if not (self._weights or self._entries):
            return True
        records, pin = self._records, self._pin
        log = EditLog(records, pin)
        tables = records.observer.tables(timeout=records.timeout)
        forgetful = {name for name, table in tables.items() if table.expire_after}
        expiring = [it for it in self._weights if it.table in forgetful]
        is_outdated = bool(expiring) or records.get(LAST_EDIT) != records.get(LAST_EDIT, pin)
        while has_same_start(records, pin):
            if is_outdated:
                self._newest = Pin(
                    records.observer, records.timeout, read_timeout=lambda: records.timeout
                )
                unassigned = Condition(pin.version, pin.version, watched=[PLAIN_ASSIGNMENTS])
                found = assign_if(records.worker, [], unassigned, records.timeout)
                if found.conflict == Conflict.ROLLED_BACK:
                    return False
                log = self._catch_up(log, bool(found.conflict), found.stepped_at > pin.version)
                for each in expiring:
                    each.leave_forgotten()
                if not any([*self._weights, *self._entries]):
                    return True
            if (conflict := self._commit(log)) != Conflict.WRITTEN:
                self.has_written = not conflict
                return self.has_written
            is_outdated = True
        return False

    def _catch_up(self, earlier: EditLog, was_assigned: bool, was_stepped: bool) -> EditLog:
        log, unknown = EditLog(self._records, self._newest), []
        for version, moves in log.edits_since(earlier):
            if moves is None:
                unknown.append(version)
            for each in self._weights:
                if moves and each.table in moves:
                    each.allow_for(moves[each.table], version)
        has_gaps = any(was_stepped or it >= self._pin.version for it in unknown)
        unclear = log.tables_since(earlier) if has_gaps else set()
        for entry in self._entries:
            entry.look_at(self._newest)
        for each in self._weights:
            each.look_at(self._newest)
            if was_assigned or log.named != earlier.named or each.table in unclear:
                if each.leave_moved() and was_stepped and self._is_alone():
                    raise _unclear(each.table)
            elif not was_stepped:
                each.note_no_steps()
        return log

    def _commit(self, log: EditLog) -> Conflict:
        """It assigns if no further step has come, since a sum may be off by a rounding."""
        records, since, base = self._records, self._pin.version, self._newest.version
        weights = [it for it in self._weights if it]
        rest = [*(it.assignment() for it in self._entries if it), new_stamp()]
        rest += log.atoms(since, {it.table: it.moves() for it in weights})
        watched = [LAST_EDIT, START, PLAIN_ASSIGNMENTS]
        condition = Condition(since, base, watched=watched, written=[LAST_EDIT])

        def write(atoms: list[Atom], **more: Any) -> Conflict:
            asked = condition._replace(**more)
            return assign_if(records.worker, atoms + rest, asked, records.timeout).conflict

        conflict = write([it.assignment() for it in weights], no_step_since=base)
        if conflict != Conflict.TRAINED:
            return conflict
        return write([it.addition() for it in weights], added=[it.table for it in weights])


def _unclear(table: str) -> InvalidArgument:
    return InvalidArgument(
        f"the job has nothing of this repeatable edit, since '{table}' has changed during its "
        "block, and besides steps an assignment, a named edit or too many others have come "
        "meanwhile. Make it again, or write editing(name)"
    )
