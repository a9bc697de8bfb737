"""Keeps each scheduler at the position that the job's data has reached."""

import copy
import math
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

import torch
from torch import Tensor

import paceline
from paceline import _convert, _unsaved
from paceline._errors import Error, InvalidArgument
from paceline._step import PassProgress
from paceline.torch import _schedule_records as records
from paceline.torch._own_rates import OwnRates
from paceline.torch._schedule_records import FINISHED, LEFT, NO_PASS, RUNNING, Mark, Record
from paceline.torch._schedulers import Scheduler, Snapshot, schedulers_of

_SECONDS_AFTER_FAILURE = 1.0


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

    def record(self, position: int, mark: Mark, workers: int) -> Tensor:
        """The fields of a Record, until the next call."""
        rate = float(self.own.optimizer.param_groups[0]["lr"])
        own = self.phase, position, self.pace, self.moved_at, rate
        self._floats[:] = *own, *mark, RUNNING, self.base, self.start, self.span, workers, 0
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

    def go_on_from(self, record: Record, is_first: bool) -> bool:
        """True if that has moved it."""
        before = self.position, self.rates
        if is_first:
            self.pace, self.moved_at = record.pace, record.moved_at
        if not self.can_replay and is_first:
            self.lower_rate_to(record.rate)
        elif self.can_replay and (is_first or self.pace):
            self.advance_to(record.position)
        return (self.position, self.rates) != before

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
        self._observer, self._job_had_trained = observer, job_had_trained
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
        self._mark, self._in_pass, self._is_named_run = NO_PASS, False, False
        self._earlier: set[Mark] = set()
        self._progress: PassProgress | None = None
        self._own_rates: OwnRates | None = None
        self._has_stepped = self._loop_has_stepped = False
        self._left: list[_Followed] = []  # Whose records this worker's last loop has marked so.
        _unsaved.on_failure(worker, self._note_failure)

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

    def begin_loop(self, pass_name: str | None, over_files: bool) -> None:
        self.find()
        self._earlier.add(self._mark)
        self._in_pass, self._left = pass_name is not None, []
        # One pass over files may serve for months, so its name does not tell the days apart.
        self._is_named_run = self.in_epochs or (self._in_pass and not over_files)
        if over_files and self.in_epochs:
            pass_name = f"{self._epochs_mark} {pass_name}"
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

    def end_loop(self, finished: bool, timeout: float | None) -> None:
        """Puts every worker's scheduler at the pass's end, and saves what no step has pushed."""
        finished = finished and not self._worker.stopped
        ending = FINISHED if finished else RUNNING if self._is_named_run else LEFT
        news = {}
        for each in self.followed:
            if each.at_begin is None:
                if finished and self.in_epochs and self._in_pass and not self._has_stepped:
                    self._go_past_finished_pass(each, timeout)
                continue
            if finished and self._progress and self._workers > 1 and each.pace and each.span:
                steps = math.ceil(each.steps_in(self._progress.total, self._workers))
                each.advance_to(each.position_after(steps))
            # One that stood still through a whole loop is about to be stepped.
            stood_still = not each.pace and each.position == each.at_begin and not each.moved_at
            position = each.position + (finished and stood_still)
            new = kept = self._read(self._observer, each, timeout)
            # There is none if every step so far was skipped, as after an overflow.
            if position > kept.position if kept else each.position > 0:
                new = Record.of(each.record(position, self._mark, self._workers).numpy())
            if new is None:
                continue
            if ending != RUNNING and new.mark == self._mark and new.ending != FINISHED:
                new = new._replace(ending=ending, total=self._total())
                self._left += [each] if ending == LEFT else []
            if new != kept:
                news[each.table] = new.floats()
        if news:
            self._worker.assign(news, timeout=timeout)

    def _go_past_finished_pass(self, each: _Followed, timeout: float | None) -> None:
        """The epoch's end must save the job's position: a later launch will not see this pass."""
        record = self._read(self._observer, each, timeout)
        if record and record.pace and record.mark == self._mark:
            each.go_on_from(record, is_first=True)

    def _note_failure(self) -> None:
        """A loop cannot tell an exception from `break`, and the next launch is then a restart."""
        left, self._left = self._left, []
        with suppress(Error):  # That launch is then asked which it is.
            for each in left:
                kept = self._read(self._observer, each, _SECONDS_AFTER_FAILURE)
                if kept and kept.ending == LEFT:
                    running = {each.table: kept._replace(ending=RUNNING).floats()}
                    self._worker.assign(running, timeout=_SECONDS_AFTER_FAILURE)

    def _total(self) -> int:
        """Cut to what a float holds."""
        return round(self._progress.total) % 2**24 if self._progress else 0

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
        if record and record.mark == self._mark and record.ending != FINISHED:
            has_moved = each.go_on_from(record, not self._has_stepped)
            if has_moved and record.ending == LEFT and record.total != self._total():
                self._refuse_if_in_doubt(each, "in a loop that was left early, and has new files")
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
        is_first = not self._has_stepped
        has_moved = each.go_on_from(record, is_first)
        if not (is_first and has_moved) or record.mark in self._earlier - {NO_PASS}:
            return
        if each.is_at_end():
            raise InvalidArgument(
                f"the job has run its {each.kind} to the end. To start another, name it, as in "
                "Optimizer(..., schedule='day 2')"
            )
        if record.ending != RUNNING or record.mark > NO_PASS:
            self._refuse_if_in_doubt(each, "in a loop that has ended")

    def _refuse_if_in_doubt(self, each: _Followed, how: str) -> None:
        """Nothing tells a restart from another day, unless the job began with this launch."""
        if self._name is None and self._job_had_trained and not self._has_stepped:
            each.rewind()
            raise InvalidArgument(
                f"the job has run a {each.kind} before, {how}. To start another, name it, as in "
                "Optimizer(..., schedule='day 2'), and give a restart the same name. To go on "
                "with the job's, pass schedule=''"
            )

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
