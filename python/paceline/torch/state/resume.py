"""A script's own checkpoint may be ahead of a job that was rolled back or restored."""

import itertools
import json
from typing import Any

from paceline import _unsaved
from paceline._errors import RolledBack
from paceline.torch.state.records import LAST_EDIT, START, Records
from paceline.torch.state.start import Origin
from paceline.torch.state.stopped_passes import StoppedPasses


class Resume:
    """A checkpoint says what the job had, and a script that goes on from it needs all of that."""

    def __init__(self, records: Records, own: Origin) -> None:
        self._records, self.worker = records, records.worker
        found = Origin(**records.get(START) or own._asdict())
        self._start = {"start": [found.name, found.session], "loaded": found.loaded}
        self._is_from_load = bool(own.loaded) and found.loaded == own.loaded
        self._passes: dict[str, None] = {}  # That the script has behind it, in order.
        self._undone: list[str] = []  # Further ones of its checkpoint's, which the job lacks.
        self._goes_back = False  # It has come to one of its checkpoint's passes again.
        self._was_told = False
        self._own_record = f"batches of session {self.worker._session} since {records.since}"
        self.loop_numbers = itertools.count(1)  # Through all fits of one optimizer.
        self.stopped = StoppedPasses(records)
        _unsaved.watch(self)

    # Passes. A script may well come to them again, so only leaving one out is refused.

    def saved_passes(self) -> str | None:
        passes = [*self._passes, *([] if self._goes_back else self._undone)]
        return json.dumps({**self._start, "passes": passes}) if passes else None

    def load_passes(self, text: str | None) -> None:
        self._undone, self._goes_back, self._was_told = [], False, False
        if text is not None and self._is_of_this_job(saved := json.loads(text)):
            found = self._records.get_each([f"pass {it}" for it in saved["passes"]])
            self._passes |= dict.fromkeys(it for it in saved["passes"] if f"pass {it}" in found)
            self._undone = [it for it in saved["passes"] if f"pass {it}" not in found]

    def begin_pass(self, name: str) -> None:
        if name not in self._passes and name not in self._undone[:1]:
            self.require_passes()
        self._goes_back = True

    def end_pass(self, name: str) -> None:
        self._passes[name] = None
        self._undone = [it for it in self._undone if it != name]

    def is_at_end_of(self, name: str) -> bool:
        """Whether the job is known to have the very weights that this pass has left."""
        records, end = self._records, self._records.get(f"pass {name}")
        if end is None or end["came_late"] or records.get(LAST_EDIT) is not None:
            return False
        return bool(end.get("stepped_at") == records.stepped_at())

    def require_passes(self) -> None:
        if self._undone:
            raise self._ahead(f"the end of pass '{self._undone[0]}'")

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        if is_leaving and not (
            self._was_told or self._records.was_rolled_back or self.worker.stopped
        ):
            self.require_passes()

    def saved_stop(self, is_stopping: bool) -> dict[str, Any]:
        return {**self._start, "passes": self.stopped.saved(is_stopping)}

    def load_stop(self, saved: dict[str, Any] | None) -> None:
        self.stopped.load(saved["passes"] if saved and self._is_of_this_job(saved) else [])

    # Own batches, which have no names. A count is a launch's loops, and the batches of the last.

    def saved_batches(self, count: list[int]) -> dict[str, Any]:
        return {**self._start, "record": self._own_record, "count": count}

    def note_batches(self, count: list[int]) -> None:
        """The job has them all. After a rollback that the loop has yet to follow, it raises."""
        self._records.put(self._own_record, count)

    def require_batches(self, saved: dict[str, Any]) -> bool:
        """False if they are none of this job's."""
        if not self._is_of_this_job(saved):
            return False
        if (self._records.get(saved["record"]) or []) < saved["count"]:
            raise self._ahead("its last batches")
        return True

    def _is_of_this_job(self, saved: dict[str, Any]) -> bool:
        """A job that has begun from the checkpoint's weights has its steps in those."""
        has_its_weights = self._is_from_load and saved["loaded"] != self._start["loaded"]
        return saved["start"] == self._start["start"] and not has_its_weights

    def _ahead(self, what: str) -> RolledBack:
        self._was_told = True
        return RolledBack(
            f"this script goes on from a checkpoint of its own, and the job lacks {what}, as after "
            "a rollback. Resume from a checkpoint that is no newer than the job's, or from none"
        )
