"""Keeps each scheduler at the position that the job's data has reached."""

import itertools
import logging
import math
import weakref
import zlib
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import torch
from torch import Tensor

import paceline
from paceline import _convert
from paceline._conditions import Condition, Conflict, assign_if
from paceline._errors import InvalidArgument
from paceline._step import PassProgress
from paceline.torch import _preemption
from paceline.torch import _schedule_records as records
from paceline.torch._dropped_steps import DroppedSteps
from paceline.torch._endings import Endings
from paceline.torch._followed import Followed, rewind
from paceline.torch._fractions import Fractions
from paceline.torch._last_overflow import LastOverflow
from paceline.torch._overflows import Overflows
from paceline.torch._own_rates import Lateness, OwnRates
from paceline.torch._schedule_records import NO_PASS, Mark, Record
from paceline.torch._schedulers import Scheduler, Snapshot, held_by, schedulers_of, share_groups
from paceline.torch._transfer import Floats

_TOPICS = ["schedules"]
_have_scheduled: "weakref.WeakSet[paceline.Worker]" = weakref.WeakSet()


class _Replaced(NamedTuple):
    """A scheduler whose optimizer has got a newer one. It is followed again if it moves."""

    scheduler: "weakref.ref[Any]"
    position: int
    phase: int
    origin: tuple[int, Snapshot]


def _phase_of(label: str) -> int:
    return 1 + zlib.crc32(label.encode()) % 2**16


def _in_order(kept: Mapping[Followed, Record | None]) -> list[tuple[Followed, Record | None]]:
    """As they last moved. A plateau's record has the rate that all have led to, so it is last."""
    moved_at = {each: record.moved_at if record else 0 for each, record in kept.items()}
    order = sorted(kept, key=lambda it: (not it.can_replay, it.is_held, moved_at[it]))
    return [(each, kept[each]) for each in order]


def _note_going_on(scheduler: Scheduler) -> None:
    logging.getLogger("paceline").warning(
        "the job's %s goes on from step %d. To start another, pass a new schedule= name",
        scheduler.kind,
        scheduler.position,
    )


class Schedules:
    """A schedule with no name belongs to the passes and epochs that its script has looped over."""

    def __init__(
        self,
        optimizers: Sequence[torch.optim.Optimizer],
        worker: paceline.Worker,
        observer: paceline.Observer,
        job_had_trained: bool,
        told: Any,
        name: str | None,
        workers: int | None,
    ) -> None:
        self._optimizers, self._worker, self._name = optimizers, worker, name
        self._observer, self._endings = observer, Endings(worker, observer)
        self._overflows = Overflows(worker, observer)
        self.dropped_steps = DroppedSteps()
        self._job_had_trained = job_had_trained
        self._is_later_stage = worker in _have_scheduled  # Of a script, and so no restart.
        self._told = told if told is None or isinstance(told, Sequence) else [told]
        for each in self._told or ():
            if not any(getattr(each, "optimizer", None) is it for it in optimizers):
                raise InvalidArgument(f"scheduler= takes schedulers of this optimizer, not {each}")
        if workers is not None and not _convert.count("workers", workers):
            raise InvalidArgument("workers must be 1 or more")
        self._told_workers, self._workers = workers, workers or 1
        self.followed: list[Followed] = []
        self._replaced: list[_Replaced] = []
        self._epochs_mark = NO_PASS
        self._after_rollback: Callable[[], None] = lambda: None
        self._seen: list[weakref.ref[Any]] = []
        # A restart skips epochs, so schedulers are counted from the latest one's beginning or end.
        self._phases, self._epoch_loops, self._place_in_script = 0, 0, ""
        self._found, self._is_nameless = 0, False  # How often it has found new schedulers.
        self._own_length: int | None = None
        self._whole_length = (
            0  # Of those batches, before a restart left some out. See Record.start.
        )
        self._since = worker.rolled_back_at
        self._timeout: float | None = None
        self._batches = 1  # In the last step.
        self._stored: Collection[str] = ()
        self._mark, self._in_pass = NO_PASS, False
        self._earlier: set[Mark] = set()
        self._progress: PassProgress | None = None
        self._pass_size, self._step_examples = 0.0, 0
        self._own_rates: OwnRates | None = None
        self._lateness = Lateness()
        # The step in hand only shows how a scheduler moves. Its batches are handed out again.
        self.is_trial = self._allows_trial = False
        self._on_trial: list[Followed] = []
        self.trial_overflows = False  # As the job's last step did.

    @property
    def in_epochs(self) -> bool:
        return self._epochs_mark != NO_PASS

    @property
    def groups(self) -> list[dict[str, Any]]:
        return self._optimizers[0].param_groups

    @property
    def _fractions(self) -> list[Fractions]:
        return [each.fractions for each in self.followed if each.fractions]

    @contextmanager
    def epochs(self, name: str, after_rollback: Callable[[], None]) -> Iterator[None]:
        """They keep the schedulers that step between loops, and name loops that are no pass."""
        self._epochs_mark = records.mark_of(f"epochs {name}")
        self._earlier.add(self._epochs_mark)
        self._after_rollback = after_rollback
        self._epoch_loops += 1
        try:
            yield
        finally:
            self._epochs_mark, self._after_rollback = NO_PASS, lambda: None
            self._phases, self._place_in_script = 0, f" after {self._epoch_loops}"

    def begin_epoch(self, epoch: int) -> None:
        if epoch:
            self._phases, self._place_in_script = 0, f" in {self._epoch_loops}.{epoch}"
        for each in self.followed:
            each.begin_epoch()

    def find(self) -> None:
        """Schedulers that are new take the place of those before them on the same groups."""
        found = schedulers_of(self._optimizers) if self._told is None else list(self._told)
        seen = [each() for each in self._seen]
        new = [each for each in found if each not in seen]
        self._seen = list(map(weakref.ref, found))
        if not new:
            self._refuse_unknown()
            return
        self._phases, self._found = self._phases + 1, self._found + 1
        label = f"{self._phases} {self._name or ''}{self._place_in_script}"
        self._stored = self._worker.tables().keys()
        records.refuse_newer(self._stored)
        gone = [it for it in self.followed if any(share_groups(it.own, each) for each in new)]
        for old in gone:
            self.followed.remove(old)
            self._replaced += [_Replaced(weakref.ref(old.own), old.position, old.phase, old.origin)]
        held = [part for each in new for part in held_by(each)]
        for scheduler in sorted(new, key=held.__contains__):
            each = self._follow(scheduler, _phase_of(label))
            each.is_held = scheduler in held
            each.lacks_predecessor = len(new) == len(self.followed) == 1 and any(
                old.key == each.key and not old.has_stepped for old in gone
            )
            each.former_phase = _phase_of(f"{self._found} {self._name or ''}")

    def begin_loop(self, pass_name: str | None, own_length: int | None, over_files: bool) -> None:
        """`own_length` is that of batches which are no pass: 0 if unknown, None with a cursor."""
        self.find()
        self._earlier.add(self._mark)
        self._in_pass = pass_name is not None
        self._mark = self._epochs_mark if pass_name is None else records.mark_of(pass_name)
        self._progress, self._own_length = None, own_length
        self._whole_length = (own_length or 0) % 2**16
        # One pass over files may serve for months, so its name does not tell the days apart.
        self._is_nameless = (
            self._name is None and not self.in_epochs and (over_files or own_length is not None)
        )
        self._endings.expect((), 0, self._since)
        self._overflows.begin_loop(self._mark)
        self.dropped_steps.forget()
        self._own_rates = None if pass_name is None or self._told is not None else OwnRates()
        for each in self.followed:
            each.begin_loop()
            if self._in_pass or not self.in_epochs:
                each.marks.add(self._mark)
        for fractions in self._fractions:
            fractions.begin_loop()

    def begin_step(self, step: paceline.Step, since: int, timeout: float | None) -> None:
        """`since` is the version of the latest rollback."""
        rolled_back, self._since, self._timeout = since != self._since, since, timeout
        if rolled_back:
            self._after_rollback()
        self._follow_replaced()
        # Beside others under a bound, no rate is exact to the step.
        is_exact = step.bound == 0 or self._worker.live_workers <= 1
        self.is_trial, self._allows_trial = False, is_exact and self._job_had_trained
        self.trial_overflows, self._on_trial = False, []
        if self.followed:
            _have_scheduled.add(self._worker)
            self._place(step, rolled_back, is_exact)
            if is_exact and any(each.is_misrecorded for each in self.followed):
                self._announce(self.followed)
            if self._is_nameless:
                _preemption.watch()
        self._lateness.note(step, self._in_pass)
        if self._own_rates is not None and all(each.may_count for each in self.followed):
            rate = float(self.groups[0]["lr"])
            self._own_rates.check(step, rate, self._batches, self._lateness.steps)

    def records(self, batches: int) -> dict[str, Tensor]:
        """For the step in hand to push."""
        self._batches = batches
        placed = [each for each in self.followed if each.at_begin is not None]
        for each in placed:
            each.note_push(batches, self._workers)
            if each.fractions:
                each.fractions.before_push(batches)
        if self._workers > 1 or self._worker.live_workers > 1:
            self._announce(placed)
        return {
            each.table: each.record_after_step(batches, self._mark, self._workers)
            for each in placed
        }

    def overflow_records(self, batches: int, skips_together: bool) -> dict[str, Tensor]:
        """For this worker's overflowed step to push. They foretell no move, as none may come."""
        placed = [each for each in self.followed if each.at_begin is not None and each.can_replay]
        if placed and skips_together and self._in_pass and self._workers > 1:
            self._overflows.announce(self._since, self._timeout)
        trained = math.floor(self._progress.trained) if self._progress else 0
        pushed: dict[str, Tensor] = {}
        for each in placed:
            fields = each.record(each.at_begin or 0, self._mark, self._workers).tolist()
            pushed |= LastOverflow(Record(*fields), trained, batches).to_push(self._worker, each)
        return pushed

    def note_overflow(self, batches: int) -> None:
        """The step in hand is skipped for all, so the script may not step its schedulers."""
        for each in self.followed:
            each.overflowed = batches
            each.span = each.span or batches

    def note_unfinished_step(self) -> None:
        """It has gone back before the script's step(), so it shows no scheduler's pace."""
        for each in self.followed:
            each.note_unfinished_step()

    def end_trial(self, batches: int) -> None:
        self.is_trial, self._batches = False, 0
        for each in self.followed:
            each.note_push(batches, self._workers)

    def end_loop(self, finished: bool, timeout: float | None) -> None:
        """Puts every worker's scheduler at the pass's end, and saves what no step has pushed."""
        self.is_trial = False
        for fractions in self._fractions:
            fractions.end_step(self._batches)
        self.dropped_steps.undo()
        finished, observer = finished and not self._worker.stopped, self._observer
        is_shared = self._in_pass and bool(self.followed)
        if is_shared and finished:
            self._overflows.await_outcome(self.followed, timeout)
        skipped = [it for it in self.followed if it.at_begin is None and finished and self._in_pass]
        for each, record in _in_order({it: self._read(observer, it, timeout) for it in skipped}):
            self._go_past_pass(each, record)
        for each in self.followed:
            each.is_misrecorded = each.skips_overflow(self._workers)
            if each not in skipped and finished and self._progress:
                are_all = self._told_workers is not None
                each.go_to_end(self._length_of(self._progress), self._workers, are_all)
                self._learn_from_others(each, timeout)
        for each in self.followed:
            each.end_loop()
        placed = [each for each in self.followed if each.at_begin is not None]
        if self._is_nameless and not (finished and self._in_pass):
            total = self._pass_size if self._progress else 0
            self._endings.expect([each.key for each in placed], total, self._since)
        self._save_ends(placed, finished, timeout)
        if is_shared:
            self._overflows.tell(self.followed, self._since, timeout, is_end=finished)

    def _save_ends(self, placed: list[Followed], finished: bool, timeout: float | None) -> None:
        while placed:
            version = self._observer.read({}, timeout=timeout).version
            ends = {
                each.table: self._end_of(each, self._read(self._observer, each, timeout), finished)
                for each in placed
            }
            news = [(table, end) for table, end in ends.items() if end is not None]
            # A rollback since the last step has undone these positions.
            condition = Condition(self._since, version, watched=_TOPICS)
            if not news or (
                assign_if(self._worker, news, condition, timeout).conflict != Conflict.WRITTEN
            ):
                return

    def _length_of(self, progress: PassProgress) -> float:
        """Of a pass that has ended. Only then is that of text files known."""
        examples = self._worker._finished_examples() if self._step_examples else 0
        return examples / self._step_examples if examples else progress.total

    def _follow(self, scheduler: Any, phase: int) -> Followed:
        keys = (f"{type(scheduler).__name__}.{number}" for number in itertools.count())
        key = next(key for key in keys if all(key != each.key for each in self.followed))
        self.followed.append(followed := Followed(scheduler, key, phase))
        records.declare(self._worker, key)
        return followed

    def _follow_replaced(self) -> None:
        replaced, self._replaced = self._replaced, []
        for each in replaced:
            if (scheduler := each.scheduler()) is None:
                continue
            if Scheduler(scheduler).position == each.position:
                self._replaced.append(each)
            else:
                self._follow(scheduler, each.phase).origin = each.origin

    def _announce(self, placed: list[Followed]) -> None:
        """Assigns what has changed besides the position, since a blend of that means nothing."""
        fields = {
            each: (each.pace, each.base, each.start, each.span if each.pace else 0, self._workers)
            for each in placed
        }
        news = []
        for each, now in fields.items():
            if now != each.announced or each.is_misrecorded:
                values = each.record(each.at_begin or 0, self._mark, self._workers).tolist()
                news.append((each.table, Record(*values)._replace(span=now[3]).floats()))
        if news:
            condition = Condition(self._since, live=True, written=_TOPICS)
            if not assign_if(self._worker, news, condition, self._timeout).conflict:
                for each, now in fields.items():
                    each.note_announced(now)

    def _end_of(self, each: Followed, kept: Record | None, finished: bool) -> Floats | None:
        """What to write in place of the job's record, if anything."""
        if not finished and each.may_have_pace and self.dropped_steps.is_latest_unsaved:
            return None  # Each step that is saved brings its own record.
        # For a script that does not come by this loop again, it has had its step after the loop.
        stood_still = not each.pace and each.position == each.at_begin and not each.moved_at
        position = each.position + (finished and stood_still)
        if kept is None:  # Every step so far was skipped, as after an overflow.
            is_ahead = each.position > 0 and self._worker.live_workers <= 1
        else:  # Others may have gone on to a later pass.
            is_overtaken = self._workers > 1 and kept.mark not in self._earlier | {self._mark}
            is_undone = each.is_misrecorded and kept.mark == self._mark and position < kept.position
            is_ahead = is_undone or (position > kept.position and not is_overtaken)
        if is_ahead:
            end = Record(*each.record(position, self._mark, self._workers, finished).tolist())
            if end.follows_loops and each.position != each.at_begin:  # In the loop's only step.
                end = end._replace(moved_at=1)
            return end.floats()
        if kept and kept.mark == self._mark and finished > kept.finished:
            return kept._replace(finished=True).floats()
        # An exit may have come between the first step and the scheduler's.
        if kept and kept.mark == self._mark and kept.is_of_first_step and not each.may_have_pace:
            return kept._replace(span=0).floats()  # It has stood still.
        return None

    def _go_past_pass(self, each: Followed, record: Record | None) -> None:
        """Others have trained it. What follows the loop must find the scheduler at its end."""
        if record is None or record.mark != self._mark:
            return
        if not each.can_replay:
            if self.in_epochs and record.moved_at:  # Else the epoch's state has it all.
                each.catch_up_with(record)
        elif record.pace:
            each.go_on_from(record, self._workers == record.workers == 1)
        elif record.moved_at or not self.in_epochs:
            each.advance_to(record.reached)
            each.show_fraction(record)

    def _learn_from_others(self, each: Followed, timeout: float | None) -> None:
        """A worker with one step of a pass knows neither the pace nor who else has come."""
        each.note_end_of_share()
        record = self._read(self._observer, each, timeout) if each.lacks_pace else None
        if record and record.pace and record.mark == self._mark:
            self._workers = self._told_workers or max(self._workers, record.workers)
            each.go_on_from(record, by_own_count=False)

    def _place(self, step: paceline.Step, rolled_back: bool, is_exact: bool) -> None:
        progress = self._progress = step.pass_progress() if self._in_pass else None
        # A pass's first step may have begun before this worker had heard of the others.
        sharers = self._told_workers or max(self._workers, progress.workers if progress else 0)
        for fractions in self._fractions:
            fractions.end_step(self._batches)
        for each in self.followed:
            each.observe(step.clock, sharers)
        if rolled_back:
            self.dropped_steps.forget()
            self._stored = self._worker.tables().keys()
            for each in self.followed:
                records.declare(self._worker, each.key)  # The checkpoint may lack it.
                each.begin_loop()
        self.dropped_steps.undo()
        if progress and self._is_nameless:
            self._pass_size = step._pass_size()
        self._step_examples = step._whole_examples
        kept = {
            each: self._read(step, each)
            for each in self.followed
            if rolled_back or not (each.is_placed if progress else each.has_stepped)
        }
        for each in self.followed if self._is_nameless else ():
            if not each.is_placed:
                self._endings.declare(each.key)
        overflows = {
            each: last
            for each in kept
            if is_exact and (rolled_back or not each.has_stepped)
            if (last := LastOverflow.read(step, each, self._stored))
        }
        # These go back to the beginning of the overflowed step, and the trial stands in for it.
        repeated = {
            each: last
            for each, last in overflows.items()
            if progress and last.ends_shared_pass(self._mark, progress)
            if rolled_back or (each.position <= last.record.position and not self._is_nameless)
        }
        kept |= {each: last.record for each, last in repeated.items()}
        if rolled_back:  # The script's epochs do not go back.
            paced = {it: record.position if record else 0 for it, record in kept.items() if it.pace}
            rewind(self.followed, paced)
        for each, record in _in_order(kept):
            if record and each in repeated:
                self._workers = self._told_workers or max(self._workers, record.workers)
                each.go_on_from(record, by_own_count=False)
                each.enter(record.base, record.start, record.span)
            elif progress and rolled_back and record and self._predates_pace(each, record):
                steps = math.floor(each.steps_in(progress.trained, self._workers))
                foreseen = min(each.position_after(steps), record.position + each.pace)
                each.advance_to(max(record.position, foreseen))
            elif progress:
                self._enter_pass(each, record, progress)
            elif self._is_nameless and self._is_later_stage and not each.has_stepped:
                continue
            elif record and (not self.in_epochs or self._goes_on_in_epoch(each, record)):
                self._refuse_if_ended(each, record, None)
                if not each.has_stepped and record.position > each.position:
                    self._whole_length = record.start  # Slower ranks have yet to judge by it.
                self._go_on(each, record)
                if record.mark == self._mark:
                    self._find_pace(each, record)
        if progress:
            self._workers = self._told_workers or max(self._workers, progress.workers)
        if progress and self._workers > 1:
            self._overflows.tell(self.followed, self._since, self._timeout)
            self._overflows.begin_step(step, self.followed, self._timeout)
        elif not self.is_trial:
            self.trial_overflows = any(
                self._has_stood_since(last, each, kept[each]) for each, last in overflows.items()
            )
        self.trial_overflows |= bool(repeated)
        self.is_trial |= self.trial_overflows
        for each in self.followed:
            if progress and each in repeated:
                each.follow(progress._replace(trained=repeated[each].trained), self._workers)
            elif progress:
                each.follow(progress, self._workers)
            elif self.in_epochs:
                each.start = self._whole_length
            each.keep_within_cycle()
        for each, record in kept.items():
            if rolled_back and progress and each.fractions and not (record and record.moved_at):
                each.fractions.go_back_to_first_steps(progress.trained / self._workers)
            elif record:
                is_amid_data = record.mark == self._mark and not record.finished
                each.go_on_within_epoch(
                    record, rolled_back, is_amid_data and self._own_length is None
                )
        for each in self.followed:
            each.note_placed()
        for fractions in self._fractions:
            fractions.begin_step(progress, self._workers)
        follows_data = progress and self._workers > 1
        self.dropped_steps.begin_step(() if follows_data else self.followed)
        if self.is_trial and not self.trial_overflows:
            self.dropped_steps.begin_trial(self.followed, self._on_trial)

    def _find_pace(self, each: Followed, record: Record) -> None:
        if self._allows_trial and each.find_pace(record):
            self.is_trial = True
            self._on_trial.append(each)

    def _has_stood_since(self, last: LastOverflow, each: Followed, record: Record | None) -> bool:
        begins_again = self._own_length is not None and (self.in_epochs or record is None)
        is_there = each.position == last.record.position
        is_latest = last.is_later_than(record, self._mark, self._earlier - {NO_PASS})
        return is_there and is_latest and not begins_again

    def _predates_pace(self, each: Followed, record: Record) -> bool:
        """Such a record may lack a step, which this worker has seen since."""
        is_of_pass = record.mark == self._mark and each.start > record.start
        return bool(is_of_pass and each.pace and each.span and not record.pace)

    def _goes_on_in_epoch(self, each: Followed, record: Record) -> bool:
        """Batches that begin again after a restart take the schedule back to the epoch's start."""
        length = self._own_length
        # Release 0.3.0 recorded no length.
        is_repeated = length is not None and record.start in (length % 2**16, 0)
        is_restart = not each.has_stepped and record.mark == self._mark
        return self._is_of_this_script(record) and not (is_restart and is_repeated)

    def _enter_pass(self, each: Followed, record: Record | None, progress: PassProgress) -> None:
        is_under_way = record is not None and record.mark == self._mark and not record.finished
        if record and is_under_way:
            self._refuse_if_ended(each, record, self._pass_size)
            own = each.position
            self._workers = self._told_workers or max(self._workers, record.workers)
            each.go_on_from(record, self._workers == 1)
            self._find_pace(each, record)
            # A loop over files that was left early looks like one that crashed.
            is_inherited = self._name is None and each.position > own and not each.has_stepped
            if is_inherited and each.can_replay and (each.is_at_end() or each.is_at_floor()):
                _note_going_on(each)
            each.enter(record.base, record.start, record.span)
            return
        if record and self._is_same_run(record, progress) and not each.was_put_back:
            if self._workers > 1 or not each.is_own_forecast(record):
                self._go_on(each, record)
            self._workers = self._told_workers or max(self._workers, record.workers)
            if record.mark in self._earlier:  # It had only that step.
                self._find_pace(each, record)
        each.enter(each.position, math.floor(progress.trained), 0)

    def _refuse_if_ended(self, each: Followed, record: Record, total: float | None) -> None:
        """Then this launch may be another day, or the rest of that one."""
        if each.has_stepped or not (self._is_nameless and self._job_had_trained):
            return
        would_move = (
            record.position > each.position
            if each.can_replay
            else not math.isclose(record.rate, each.rates[0], rel_tol=1e-3)
        )
        if would_move and self._endings.has_ended(each.key, record, total, self._timeout):
            raise InvalidArgument(
                f"a script that has ended ran a {each.kind} on this job. To start another, name "
                "it, as in Optimizer(..., schedule='day 2'), and give a restart the same name. To "
                "go on with the job's, pass schedule=''"
            )

    def _is_of_this_script(self, record: Record) -> bool:
        return self._name is not None or record.mark in self._earlier - {NO_PASS}

    def _is_same_run(self, record: Record, progress: PassProgress) -> bool:
        if self._is_of_this_script(record):
            return True
        names_no_pass = record.pass_high < 0  # Release 0.2.0 wrote it.
        return names_no_pass and (progress.trained > 0 or len(self._earlier) > 1)

    def _go_on(self, each: Followed, record: Record) -> None:
        """From where the job's schedule is, unless a new run would begin at its end."""
        if self.in_epochs and not record.pace:
            return
        own, has_come_by = each.position, record.mark in self._earlier - {NO_PASS}
        if has_come_by:  # Then the script has made its own steps after that loop.
            record = record._replace(position=record.reached)
        each.go_on_from(record, not self._in_pass)
        if each.has_stepped or each.position == own or has_come_by or not each.can_replay:
            return
        # Data of the worker's own does not tell a restart from another day.
        if each.is_at_end() or (self._name is None and record.finished and each.is_at_floor()):
            raise InvalidArgument(
                f"the job has run its {each.kind} to the end. To start another, name it, as in "
                "Optimizer(..., schedule='day 2')"
                + ("" if each.is_at_end() else ". To go on with the job's, pass schedule=''")
            )
        _note_going_on(each)

    def _read(
        self,
        reader: paceline.Step | paceline.Observer,
        each: Followed,
        timeout: float | None = None,
    ) -> Record | None:
        record = records.read(reader, each.key, self._stored, timeout)
        if record and record.phase == each.former_phase and record.mark in each.marks:
            return record._replace(phase=each.phase)
        return record if record and record.phase == each.phase else None

    def _refuse_unknown(self) -> None:
        if self._told is None and not self._found and any("initial_lr" in it for it in self.groups):
            raise InvalidArgument(
                "the optimizer has a scheduler that Paceline does not know. Pass it as "
                "Optimizer(..., scheduler=it), or scheduler=[] if the script sets the rates itself"
            )
