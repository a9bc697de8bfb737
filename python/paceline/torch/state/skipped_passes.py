"""Outside epochs(), a restart sees the job's newest weights after each pass that it skips."""

import sys

from paceline import _unsaved
from paceline._conditions import Condition, assign_if
from paceline.torch.state.edits import Gap
from paceline.torch.state.records import Records

_ENDED = "last step of a script that has ended"


class SkippedPasses:
    """So it must not end after a pass that an unfinished run has trained on from."""

    def __init__(self, records: Records) -> None:
        self._records, self.worker = records, records.worker
        self._refusal = self.worker._refusal_to_end
        self._has_ended_a_pass = self._has_gone_on = False
        self._handled = sys.exc_info()[1]  # The whole launch may run in an `except` clause.
        _unsaved.watch(self)

    def begin_loop(self) -> None:
        self._refusal.drop()
        self._has_gone_on = self._has_ended_a_pass

    def end_pass(self, name: str, gap: Gap) -> None:
        records, self._has_ended_a_pass = self._records, True
        if not (self.worker.came_late and gap.is_closed(records)):
            return
        at_its_end = (records.get(f"pass {name}") or {}).get("stepped_at")
        if records.stepped_at() not in (at_its_end, records.get(_ENDED)):
            self._refusal.keep(
                f"this script has stopped after pass '{name}', which it has skipped, but the job "
                "has trained on from there and has not ended. A validation has seen later weights. "
                "Loop over optimizer.epochs() and decide from its state, or under Lightning "
                "resume with ckpt_path=",
                self.worker._is_in_block,
            )
            _unsaved.keep(self)

    def require_none_before_stop(self) -> None:
        if self.worker.stopped:
            self._refusal.drop()
        self._refusal.deliver()

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        records = self._records
        if not is_leaving:
            return
        error = sys.exc_info()[1]  # As in a `finally`.
        is_failing = error not in (None, self._handled) and not _unsaved.is_good_exit(error)
        if records.was_rolled_back or is_failing:
            self._refusal.drop()
            return
        has_gone_on, self._has_gone_on = self._has_gone_on, False
        self.require_none_before_stop()
        if has_gone_on and not self.worker.stopped:
            condition = Condition(records.since)  # After a rollback it is not so.
            atoms = records.atoms(_ENDED, assign_if(self.worker, [], condition, timeout).stepped_at)
            assign_if(self.worker, atoms, condition._replace(written=[_ENDED]), timeout)
