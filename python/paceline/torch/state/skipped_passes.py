"""Outside epochs(), a restart sees the job's newest weights after each pass that it skips."""

import sys
import weakref
from contextlib import suppress
from multiprocessing.util import Finalize
from typing import Any

import paceline
from paceline import _unsaved
from paceline._conditions import Condition, assign_if
from paceline.torch.state.edits import Gap
from paceline.torch.state.records import Records

_RUN = "run over passes"
_SECONDS_AT_EXIT = 10.0  # The job may be down by then.

# The job's last step at the end of each script's first pass. A script may have many optimizers.
_first_ends: "weakref.WeakKeyDictionary[paceline.Worker, int]" = weakref.WeakKeyDictionary()
# Whether each refused script had yet to come to the run's latest pass.
_lacks_a_pass: "weakref.WeakKeyDictionary[paceline.Worker, bool]" = weakref.WeakKeyDictionary()


class SkippedPasses:
    """So it must not end after a pass from which a run that is unfinished went on.

    That run's latest pass is unfinished, or the job has not heard its script end.
    """

    def __init__(self, records: Records) -> None:
        self._records, self.worker = records, records.worker
        self._refusal = self.worker._refusal_to_end
        self._reached: str | None = None  # The run's latest pass, if this script has come to it.
        self._is_in_pass = self._may_only_score = False
        self._handled = sys.exc_info()[1]  # The whole launch may run in an `except` clause.
        _unsaved.watch(self)
        # Unlike atexit, this also runs in a child that multiprocessing has forked.
        Finalize(None, _at_exit, [weakref.ref(self)], exitpriority=0)

    def begin_loop(self, may_only_score: bool = False) -> None:
        self._is_in_pass, self._may_only_score = False, may_only_score
        if not may_only_score:
            self.go_on()

    def close_loop(self, had_batches: bool) -> None:
        """A restart may have nothing left to train in a loop over its own batches.

        It may skip() all those before its cursor. That is no end while a later pass is ahead.
        """
        may_be_done = self.worker._bookmark.is_used and not _lacks_a_pass.get(self.worker)
        if self._may_only_score and (not had_batches or may_be_done):
            self.go_on()

    def go_on(self) -> None:
        self._refusal.drop()

    def begin_pass(self, name: str) -> None:
        found, self._is_in_pass = self._records.get(_RUN), True
        run = found if self._is_finished(name) else self._own_run(name, found)
        if run != found:
            self._records.put(_RUN, run)
        if run and run["pass"] == name:
            self._reached = name
            _unsaved.keep(self)

    def end_pass(self, name: str, gap: Gap) -> None:
        records, self._is_in_pass = self._records, False
        if self.worker in _first_ends and not self.worker.came_late:
            return
        at_its_end = (records.get(f"pass {name}") or {}).get("stepped_at", 0)
        _first_ends.setdefault(self.worker, at_its_end)
        is_skipped = self.worker.came_late and gap.is_closed(records)
        if is_skipped and (run := self._run_beyond(at_its_end)):
            _lacks_a_pass[self.worker] = run["pass"] != self._reached
            self._refusal.keep(
                f"this script has stopped after pass '{name}', which it has skipped, but the job "
                "has trained on from there and has not ended. A validation has seen later weights. "
                "Loop over optimizer.epochs() and decide from its state, or under Lightning "
                "resume with ckpt_path=. If that run was whole, go through its last pass again "
                "and close() the worker",
                self.worker._is_in_block,
            )
            _unsaved.keep(self)

    def require_none_before_stop(self) -> None:
        if self.worker.stopped:
            self._refusal.drop()
        self._refusal.deliver()

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        if not is_leaving:
            return
        if self._records.was_rolled_back or self._is_failing():
            self._refusal.drop()
            return
        self.require_none_before_stop()
        is_raising = sys.exc_info()[1] not in (None, self._handled)
        with self._records.within(timeout):
            self._end_launch(self._is_in_pass and (is_raising or self.worker.stopped))

    def note_exit(self) -> None:
        """Of a script that never closes its worker. From then on only its last pass counts."""
        has_failed = self._is_failing() or hasattr(sys, "last_value") or self._refusal.text
        if not (has_failed or self.worker._has_left or self.worker._is_in_block):
            with suppress(paceline.Error), self._records.within(_SECONDS_AT_EXIT):
                self._end_launch(is_cut_short=True)

    def _is_failing(self) -> bool:
        """Whether an error is on its way, as in a `finally`."""
        error = sys.exc_info()[1]
        return error not in (None, self._handled) and not _unsaved.is_good_exit(error)

    def _own_run(self, name: str, found: Any) -> dict[str, Any] | None:
        """A script whose first pass is a new one takes the place of any earlier run."""
        since = found["since"] if found and found["pass"] == name else _first_ends.get(self.worker)
        if since is None:
            return None
        return {"since": since, "pass": name, "will_close": True}

    def _end_launch(self, is_cut_short: bool) -> None:
        records, reached, self._reached = self._records, self._reached, None
        if reached is not None and (run := records.get(_RUN)) and run["pass"] == reached:
            atoms = records.atoms(_RUN, run | {"will_close": False} if is_cut_short else None)
            condition = Condition(records.since, written=[_RUN])  # After a rollback it is not so.
            assign_if(self.worker, atoms, condition, records.timeout)

    def _run_beyond(self, step: int) -> Any:
        """The run that has trained on from that step, if it is unfinished."""
        run = self._records.get(_RUN)
        if not run or step < run["since"] or step == self._records.stepped_at():
            return None
        return run if run["will_close"] or not self._is_finished(run["pass"]) else None

    def _is_finished(self, name: str) -> bool:
        return self._records.get(f"pass {name}") is not None


def _at_exit(reference: "weakref.ref[SkippedPasses]") -> None:
    if skipped := reference():
        skipped.note_exit()
