"""Takes a script through epochs(): into them, from each verdict to the next epoch, and out."""

import copy
import logging
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from paceline import _unsaved
from paceline._errors import Error, InvalidArgument, RolledBack
from paceline._pin import Pin
from paceline._records import Records
from paceline.torch.state import upgrade
from paceline.torch.state.edits import Edits, StagedEdits
from paceline.torch.state.epoch_loop import Terms, Turns, patiently
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.order import Order
from paceline.torch.state.script_state import ScriptState
from paceline.torch.state.trail import Left
from paceline.torch.state.verdicts import Acts, Verdict


class EpochDriver:
    def __init__(self, records: Records, order: Order, edits: Edits, rank: int | None) -> None:
        self._records, self._order, self._edits, self._rank = records, order, edits, rank
        self._trail, self._mirror, self._reads = order.trail, order.mirror, order.reads
        self.epochs: Epochs | None = None  # While the script is in them.
        self.staged = StagedEdits(order.mirror)
        self.worker = records.worker
        self._left: Epochs | None = None  # The latest that the script has left.
        _unsaved.watch(self)

    def turns(self, terms: Terms, state: ScriptState) -> Turns:
        def call_within_timeout(call: Callable[..., Any], *arguments: Any) -> Any:
            with self._records.within(terms.timeout), self._mirror.within(terms.timeout):
                return call(*arguments)

        def wait(call: Callable[..., Any], *arguments: Any) -> Any:
            return patiently(partial(call_within_timeout, call, *arguments))

        epochs = yield from wait(self._enter, terms, state)
        is_in_script, used = False, frozenset(self._trail.used)
        try:
            self.epochs = epochs
            while epochs.epoch < terms.epochs and not epochs.is_ended:
                self._note_finished(epochs)
                self._reads.watch()
                is_in_script, used = True, frozenset(self._trail.used)
                yield epochs.epoch
                is_in_script = False
                yield from wait(self._order.finish_loops)
                yield from wait(self._order.rollbacks.follow)
                verdict = yield from wait(self._verdict, epochs, False)
                yield from wait(epochs.commit, verdict)
                yield from wait(epochs.load, verdict.acts)
                self.staged = StagedEdits(self._mirror)
                yield from wait(self._mirror.show_newest, True)
                if epochs.epoch < terms.epochs and not epochs.is_ended:
                    yield from wait(epochs.meet_at_top)
            yield from wait(self._come_through, epochs, terms)
            self._reads.watch()
        except BaseException:
            self._leave(epochs, terms, is_in_script, used)
            raise
        finally:
            self.epochs, self.staged = None, StagedEdits(self._mirror)

    def refuse_late_read(self, pin: Pin, is_paused: bool) -> None:
        """A verdict must not judge a later epoch's weights."""
        if (epochs := self.epochs) is None or (is_paused and not epochs.loops):
            return
        if epochs.finished(pin) > epochs.epoch:
            raise InvalidArgument(
                f"the others have taken this worker for dead, and have finished {epochs.label} "
                "without it. Start it again, and it joins them"
            )

    def _enter(self, terms: Terms, state: ScriptState) -> Epochs:
        order, trail, run = self._order, self._trail, self._order.run
        name, left = run.scoped(terms.label), trail.left
        if self.epochs is not None:
            raise InvalidArgument("epochs() cannot be nested: make one loop of the two")
        if left is None or left.name != name:
            trail.require_unused(terms.label)
            order.go_on()
            if not run.name:
                upgrade.refuse_old_epochs(self._records, terms.name)
            run.require_same(name, state.rates.settings())
        elif left.may_return:  # As a restart does, from the epoch's top.
            order.close_loop()
            self._reads.refresh()
            trail.open, trail.used = None, set(left.used)
            state.frozen.has_followed = True
        else:
            raise trail.refusal_of_second_use(terms.label)
        order.keep_place()
        epochs = Epochs(self._records, name, state, order.seat, not self._rank or terms.any_decides)
        epochs.require_same_data(terms.fingerprint)
        if self._edits.has_trained(name) and epochs.has_work(terms.epochs):
            raise InvalidArgument(
                f"the script has gone on after {name}, so more of them cannot come in their place. "
                "Give the further epochs another name, after all the rest"
            )
        self._edits.note_going_on(trail.last)
        run.note_begun(terms.unit)
        epochs.enter()
        trail.left, trail.has_read, trail.has_looped = None, False, True
        return epochs

    def _verdict(self, epochs: Epochs, is_break: bool) -> Verdict:
        self.staged.require_no_other_change()
        entries = epochs.state.saved()
        end: Any = "stop" if epochs.is_stopped else "break" if is_break else ""
        is_later = epochs.epoch or any(it.startswith("epochs ") for it in self._trail.used)
        first_changes = [] if is_later else epochs.state.changes(entries)
        acts = Acts(epochs.state.has_changed(entries), self.staged.names, end, first_changes)
        return Verdict(acts, entries, self.staged.changes)

    def _leave(
        self, epochs: Epochs, terms: Terms, is_in_script: bool, used: frozenset[str]
    ) -> None:
        """It waits for nothing. An error looks like a break, so leaving ends nothing by itself."""
        verdict = None
        end: Callable[[], None] | Error = InvalidArgument(
            f"the script has left {epochs.label} by `break` or by an error, so a restart would go "
            "on in it. Only the same epochs() may follow. To end them early and train on, call "
            "optimizer.stop_job() in that epoch, after its loops"
        )
        try:
            self._order.close_loop()
            if is_in_script and self._trail.open is None:
                verdict = self._verdict(epochs, True)
                if epochs.is_stopped or not self._order.run.resume:
                    end = partial(self._end_early, epochs, terms, verdict)
        except Error as error:
            end = copy.copy(error)  # Less its traceback, which holds the script's frames.
        if self.staged.names and is_in_script:
            end = InvalidArgument(
                f"the script has left {epochs.label} after editing({self.staged.names[0]!r}), so "
                "the job has nothing of that edit. Call optimizer.stop_job() in place of `break`"
            )
            logging.getLogger("paceline").error("%s", end)
            self._reads.bar(end, is_unsaved=True)
        elif (
            verdict is not None or self._trail.open is not None
        ):  # Else it may hold a refused change.
            self._reads.watch()
        may_return = not callable(end) or (self._trail.can_restart and not epochs.is_stopped)
        self._trail.left = Left(epochs.name, end, used, may_return)
        self._left = epochs if is_in_script else None

    def after_break(self) -> None:
        """A verdict that has called stop_job() is whole, and the others wait for it."""
        left, epochs = self._trail.left, self._left
        is_ours = not self.worker._handle.inherited
        if left and callable(left.end) and epochs and epochs.is_stopped and is_ours:
            try:
                left.end()
                self._trail.left = None
            except Error as error:  # Nothing can be raised here, so the next loop tries again.
                logging.getLogger("paceline").error("stop_job() is not saved yet: %s", error)

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        """A rank that ends well, and not amid an error, will not come back to its epochs."""
        left, ends_well = self._left, is_leaving and sys.exc_info()[1] is None
        if left is not None and self._trail.left is not None and ends_well:
            with suppress(RolledBack), self._records.within(timeout):
                left.note_gone()
            self._left = None

    def _end_early(self, epochs: Epochs, terms: Terms, verdict: Verdict) -> None:
        with self._records.within(terms.timeout):
            self._order.rollbacks.follow()
            if not epochs.is_ended:
                epochs.commit(verdict)
                epochs.load(verdict.acts, keeps_state=True)
            self._come_through(epochs, terms)

    def _come_through(self, epochs: Epochs, terms: Terms) -> None:
        self._note_finished(epochs)
        self._order.run.note_ended(terms.unit)
        epochs.leave()
        self._trail.used.add(terms.label)
        self._trail.last = epochs.name

    def _note_finished(self, epochs: Epochs) -> None:
        rollbacks, finished = self._order.rollbacks, epochs.epoch
        rollbacks.require_none(epochs.label)
        rollbacks.note_finished(epochs.label, lambda: epochs.finished() >= finished)
