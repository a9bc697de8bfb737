"""The place of a repeatable edit between loops. A restarted script must not repeat it."""

from contextlib import suppress
from typing import Any

from paceline._conditions import Atom
from paceline._errors import SnapshotLost
from paceline._kept import Reader
from paceline.torch.model.mirror import Mirror
from paceline.torch.state.edit_log import EditLog
from paceline.torch.state.edits import Gap, has_same_start, pin_of
from paceline.torch.state.records import Records
from paceline.torch.state.sequels import Sequels


class EditPlace:
    """The edit is number `index` of those that follow a loop, or a `named` edit after that."""

    def __init__(
        self, records: Records, sequels: Sequels, gap: Gap, named: str | None, index: int
    ) -> None:
        self._records, self._sequels, self._gap, self._index = records, sequels, gap, index
        self.record = gap.repeatable_record(named)

    def is_made(self) -> bool:
        return bool(self._found()["count"] > self._index)

    def writes(self) -> int:
        """It falls only by a rollback."""
        return int(self._found()["writes"])

    def pin(self, mirror: Mirror) -> bool:
        """Shows the weights that the edit begins from, or else gives True and later ones."""
        records = self._records
        if self._gap.has_unrecorded_edits(records):
            mirror.show_newest()
            return True
        with records.snapshot() as newest:
            has_gone_on = self.is_made() and self._is_past(newest)
        if has_gone_on:
            mirror.freshen()
            with suppress(SnapshotLost):
                is_valid = (pin := pin_of(mirror)).version >= records.since
                if is_valid and has_same_start(records, pin) and not self._is_past(pin):
                    return False
        mirror.show_newest()
        # Outside lockstep nobody waits for a worker, and its block may differ from the others'.
        return has_gone_on and not mirror.runs_freely

    def note(self, version: Reader, has_written: bool, counts: bool) -> None:
        """`version` is the one that the block began from."""
        records = self._records

        def plan() -> list[Atom]:
            found = self._found()
            is_first = counts and found["count"] <= self._index
            if not (is_first or has_written):
                return []
            if is_first or not self._gap.is_unique:
                found |= {"step": records.stepped_at(), "named": EditLog(records, version).named}
            count = self._index + 1 if is_first else found["count"]
            return records.atoms(
                self.record, found | {"count": count, "writes": found["writes"] + 1}
            )

        records.change([self.record], plan)

    def _found(self) -> dict[str, Any]:
        return self._records.get(self.record) or {"count": 0, "writes": 0}

    def _is_past(self, version: Reader) -> bool:
        records, found = self._records, self._found()
        if not self._gap.is_unique:
            has_loop = self._sequels.is_unfinished_after(self.record, version)
        elif EditLog(records, version).named != found["named"]:
            return True
        else:
            has_loop = records.get(self._gap.record, version) is not None
        return has_loop and records.stepped_at() != found["step"]
