"""Keeps each scheduler at the position that the job's data has reached."""

import copy
import logging
import math
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor

import paceline
from paceline import _convert
from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument
from paceline._step import PassProgress
from paceline.torch import _schedule_records as records
from paceline.torch._own_rates import OwnRates
from paceline.torch._schedule_records import NO_PASS, Mark, Record
from paceline.torch._schedulers import Scheduler, Snapshot, schedulers_of


class _Followed(Scheduler):
    """The script steps it once for each of its own steps, and this makes up the difference."""

    def __init__(self, scheduler: Any, key: str, phase: int) -> None:
        super().__init__(scheduler)
        self.key, self.table, self.phase = key, records.table_for(key), phase
        self._floats = Record(0, 0, 0, 0, 0).floats()
        self._tensor = torch.from_numpy(self._floats)
        self.pace = self.moved_at = self.base = self.start = self.span = 0
        self.at_begin: int | None = None  # Its position as the last step of this loop began.
        self._last_move: int | None = None
        self._is_whole_step = True
        self._before: Snapshot | None = None  # As the last step began, if it may be taken back.
        self._held = 0  # How far it is behind the script's own count.
        self._first = copy.deepcopy(self.snapshot())

    @property
    def may_count(self) -> bool:
        """False if it explains a loop's rates otherwise than by the script's count of steps."""
        return not self.pace and (self.can_replay or not self.moved_at)

    def record(self, position: int, mark: Mark, workers: int, finished: bool = False) -> Tensor:
        """The fields of a Record, until the next call."""
        rate = float(self.own.optimizer.param_groups[0]["lr"])
        own = self.phase, position, self.pace, self.moved_at, rate
        self._floats[:] = *own, *mark, finished, self.base, self.start, self.span, workers
        return self._tensor

    def note_push(self, batches: int) -> None:
        self._is_whole_step, self.span = batches >= self.span, max(batches, self.span)

    def observe(self, clock: int) -> None:
        if self.at_begin is None or not self._is_whole_step:
            return
        move = self.position - self.at_begin
        self.pace = move if self.can_replay and self._last_move in (None, move) else 0
        self.moved_at = clock if move else self.moved_at
        self._last_move = move
        if not self.pace:  # As when a script stops stepping a warm-up.
            self.advance_to(self.position + self._held)
            self._held = 0

    def go_on_from(self, record: Record, is_first: bool) -> None:
        if is_first:
            self.pace, self.moved_at = record.pace, record.moved_at
        if not self.can_replay and is_first:
            self.lower_rate_to(record.rate)
        elif self.can_replay and (is_first or self.pace):
            self.advance_to(record.position)

    def position_after(self, steps: int) -> int:
        return self.base + self.pace * steps

    def steps_in(self, batches: float, workers: int) -> float:
        """That DDP takes for the pass's first so many batches."""
        return (batches - self.start) / (workers * self.span)

    def follow(self, progress: PassProgress, workers: int) -> None:
        """A lone worker's own count is right, whatever the sizes of its batches."""
        if workers == 1:
            return
        if self.pace and self.span:
            target = self.position_after(math.floor(self.steps_in(progress.trained, workers)))
            own = self.position
            if target < own and self._before is not None and self.at_begin is not None:
                self.take_back(self._before, own - self.at_begin)
            self.advance_to(target)
            self._held += own - self.position
        may_move = self.pace or self._last_move is None
        self._before = self.snapshot() if may_move else None

    def begin_loop(self) -> None:
        self.at_begin = self._before = None

    def rewind(self) -> None:
        self.restore(copy.deepcopy(self._first))
        self.begin_loop()
        self._held = 0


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
        told: Any,
        name: str | None,
        workers: int | None,
    ) -> None:
        self._optimizers, self._worker, self._name = optimizers, worker, name
        self._told = told if told is None or isinstance(told, Sequence) else [told]
        for each in self._told or ():
            if not any(getattr(each, "optimizer", None) is it for it in optimizers):
                raise InvalidArgument(f"scheduler= takes schedulers of this optimizer, not {each}")
        if workers is not None and not _convert.count("workers", workers):
            raise InvalidArgument("workers must be 1 or more")
        self._told_workers, self._workers = workers, workers or 1
        self.followed: list[_Followed] = []
        self._epochs_mark = NO_PASS
        self._after_rollback: Callable[[], None] = lambda: None
        self._seen: list[Any] = []
        self._phases = 0
        self._batches = 1  # In the last step.
        self._stored: Collection[str] = ()
        self._mark, self._in_pass = NO_PASS, False
        self._earlier: set[Mark] = set()
        self._progress: PassProgress | None = None
        self._own_rates: OwnRates | None = None
        self._has_stepped = self._loop_has_stepped = False

    @property
    def in_epochs(self) -> bool:
        return self._epochs_mark != NO_PASS

    @contextmanager
    def epochs(self, name: str, after_rollback: Callable[[], None]) -> Iterator[None]:
        """They keep the schedulers that step between loops, and name loops that are no pass."""
        self._epochs_mark = records.mark_of(f"epochs {name}")
        self._earlier.add(self._epochs_mark)
        self._after_rollback = after_rollback
        try:
            yield
        finally:
            self._epochs_mark, self._after_rollback = NO_PASS, lambda: None

    def find(self) -> None:
        """Schedulers that are new take the place of those before them."""
        found = schedulers_of(self._optimizers) if self._told is None else list(self._told)
        new = [each for each in found if each not in self._seen]
        self._seen = found
        if not new:
            self._refuse_unknown()
            return
        self._phases += 1
        phase = 1 + zlib.crc32(f"{self._phases} {self._name or ''}".encode()) % 2**16
        self._stored = self._worker.tables().keys()
        records.refuse_newer(self._stored)
        self.followed, counts = [], Counter[str]()
        for scheduler in new:
            kind = type(scheduler).__name__
            self.followed.append(_Followed(scheduler, f"{kind}.{counts[kind]}", phase))
            records.declare(self._worker, self.followed[-1].key)
            counts[kind] += 1

    def begin_loop(self, pass_name: str | None) -> None:
        self.find()
        self._earlier.add(self._mark)
        self._in_pass = pass_name is not None
        self._mark = self._epochs_mark if pass_name is None else records.mark_of(pass_name)
        self._loop_has_stepped, self._progress = False, None
        self._own_rates = None if pass_name is None or self._told is not None else OwnRates()
        for each in self.followed:
            each.begin_loop()

    def begin_step(self, step: paceline.Step, rolled_back: bool) -> None:
        if rolled_back:
            self._after_rollback()
        if self.followed:
            self._place(step, rolled_back)
        if self._own_rates is not None and all(each.may_count for each in self.followed):
            rate = float(self._optimizers[0].param_groups[0]["lr"])
            self._own_rates.check(step, rate, self._batches)
        self._has_stepped = self._loop_has_stepped = True

    def records(self, batches: int) -> dict[str, Tensor]:
        """For the step in hand to push."""
        pushed, self._batches = {}, batches
        for each in self.followed:
            if each.at_begin is not None:
                each.note_push(batches)
                position = each.at_begin + each.pace
                pushed[each.table] = each.record(position, self._mark, self._workers)
        return pushed

    def end_loop(
        self, observer: paceline.Observer, finished: bool, since: int, timeout: float | None
    ) -> None:
        """Puts every worker's scheduler at the pass's end, and saves what no step has pushed."""
        finished = finished and not self._worker.stopped
        news = {}
        for each in self.followed:
            if each.at_begin is None:
                continue
            if finished and self._progress and self._workers > 1 and each.pace and each.span:
                steps = math.ceil(each.steps_in(self._progress.total, self._workers))
                each.advance_to(each.position_after(steps))
            # One that stood still through a whole loop is about to be stepped.
            stood_still = not each.pace and each.position == each.at_begin and not each.moved_at
            position = each.position + (finished and stood_still)
            kept = self._read(observer, each, timeout)
            if kept and position > kept.position:
                news[each.table] = each.record(
                    position, self._mark, self._workers, finished
                ).numpy()
            elif kept and kept.mark == self._mark and finished > kept.finished:
                news[each.table] = kept._replace(finished=True).floats()
        if news:  # A rollback after `since` has undone these positions.
            assign_if(self._worker, news.items(), Condition(since), timeout)

    def _place(self, step: paceline.Step, rolled_back: bool) -> None:
        for each in self.followed:
            each.observe(step.clock)
        if rolled_back:
            self._stored = self._worker.tables().keys()
            for each in self.followed:
                records.declare(self._worker, each.key)  # The checkpoint may lack it.
                if each.pace:  # The script's epochs do not go back.
                    each.rewind()
        progress = self._progress = step.pass_progress() if self._in_pass else None
        if rolled_back or not (self._loop_has_stepped if progress else self._has_stepped):
            kept = {each: self._read(step, each) for each in self.followed}
            # A plateau's record has the rate that all have led to, so it comes last.
            order = {
                it: (not it.can_replay, own.moved_at if own else 0) for it, own in kept.items()
            }
            for each, record in sorted(kept.items(), key=lambda it: order[it[0]]):
                if progress:
                    self._enter_pass(each, record, progress)
                elif record and (not self.in_epochs or self._is_of_this_script(record)):
                    self._go_on(each, record)
        if progress:
            self._workers = self._told_workers or max(self._workers, progress.workers)
        for each in self.followed:
            if progress:
                each.follow(progress, self._workers)
            each.keep_within_cycle()
            each.at_begin = each.position

    def _enter_pass(self, each: _Followed, record: Record | None, progress: PassProgress) -> None:
        is_under_way = record is not None and record.mark == self._mark and not record.finished
        if record and is_under_way:
            own = each.position
            each.go_on_from(record, not self._has_stepped)
            # A loop over files that was left early looks like one that crashed.
            is_inherited = self._name is None and each.position > own and not self._has_stepped
            if is_inherited and (each.is_at_end() or each.is_at_floor()):
                _note_going_on(each)
            each.base, each.start, each.span = record.base, record.start, record.span
            self._workers = self._told_workers or max(self._workers, record.workers)
            return
        if record and self._is_same_run(record, progress):
            self._go_on(each, record)
            self._workers = self._told_workers or max(self._workers, record.workers)
        each.base, each.start, each.span = each.position, math.floor(progress.trained), 0

    def _is_of_this_script(self, record: Record) -> bool:
        return self._name is not None or record.mark in self._earlier - {NO_PASS}

    def _is_same_run(self, record: Record, progress: PassProgress) -> bool:
        if self._is_of_this_script(record):
            return True
        names_no_pass = record.pass_high < 0  # Release 0.2.0 wrote it.
        return names_no_pass and (progress.trained > 0 or len(self._earlier) > 1)

    def _go_on(self, each: _Followed, record: Record) -> None:
        """From where the job's schedule is, unless a new run would begin at its end."""
        if self.in_epochs and not record.pace:
            return
        own, is_first = each.position, not self._has_stepped
        each.go_on_from(record, is_first)
        if not is_first or each.position == own or record.mark in self._earlier - {NO_PASS}:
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
        each: _Followed,
        timeout: float | None = None,
    ) -> Record | None:
        record = records.read(reader, each.key, self._stored, timeout)
        return record if record and record.phase == each.phase else None

    def _refuse_unknown(self) -> None:
        groups = self._optimizers[0].param_groups
        if self._told is None and not self._phases and any("initial_lr" in it for it in groups):
            raise InvalidArgument(
                "the optimizer has a scheduler that Paceline does not know. Pass it as "
                "Optimizer(..., scheduler=it), or scheduler=[] if the script sets the rates itself"
            )
