"""One scheduler, and where the job's data puts it."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

from paceline._step import PassProgress
from paceline.torch import _schedule_records as records
from paceline.torch._fractions import Fractions
from paceline.torch._schedule_records import Mark, Record
from paceline.torch._schedulers import Scheduler, Snapshot, kept_copy


class Followed(Scheduler):
    """The script steps it once for each of its own steps, and this makes up the difference."""

    def __init__(self, scheduler: Any, key: str, phase: int) -> None:
        super().__init__(scheduler)
        self.key, self.table, self.phase = key, records.table_for(key), phase
        # Release 0.3.0 counted phases otherwise. Its record counts in these passes.
        self.former_phase, self.marks = phase, set[Mark]()
        self._floats = Record(0, 0, 0, 0, 0).floats()
        self._tensor = torch.from_numpy(self._floats)
        self.pace = self.moved_at = self.base = self.start = self.span = 0
        self.at_begin: int | None = None  # Its position as the last step of this loop began.
        self._last_move: int | None = None
        self._only_move = 0  # In a loop's last step, while no second step has shown the pace.
        self._has_had_pace = False  # Since `base`.
        self._needs_base = False  # It has only begun to move, in the middle of a pass.
        self._left_at = 0  # Its position when the adapter last saw it between loops.
        self._is_whole_step = True
        self._before: Snapshot | None = None  # As the last step began, if it may be taken back.
        self._held = 0  # How far it is behind the script's own count.
        self._last_batches = 0
        self._is_usual_span = False  # It has been seen twice.
        self._trained = 0.0  # Of the pass, as the last step began.
        self._owes_step = False  # The job has one that was pushed before the pace was known.
        self._follows_data = False  # In this loop.
        self.is_placed = False  # Likewise.
        self.has_stepped = False
        self.is_held = False  # By another, whose steps may step it too.
        self.lacks_predecessor = False  # A restart has skipped the one whose table it took over.
        self.announced: object = None  # What the job was last told exactly.
        self.recorded: int | None = None  # The position that the job expects after the last step.
        self._pushed: tuple[Mark, int] | None = None  # Likewise, with its pass. It outlasts a loop.
        self.is_misrecorded = False  # The script has put it elsewhere, which a restart must know.
        self.overflowed = 0  # This worker's batches in the last step, if a GradScaler skipped it.
        self.fractions = Fractions.of(self)
        self.origin = self._at_loop = self._here()

    @property
    def may_count(self) -> bool:
        """False if it explains a loop's rates otherwise than by the script's count of steps."""
        return not self.pace and (self.can_replay or not self.moved_at)

    @property
    def may_have_pace(self) -> bool:
        return bool(self.pace) or self._last_move is None

    @property
    def lacks_pace(self) -> bool:
        """It has moved in a step, but no loop has given this worker a second."""
        return self._only_move > 0 and self._last_move is None and not self.pace

    @property
    def was_put_back(self) -> bool:
        """By the script, which then means to begin it again."""
        return self.position < self._left_at

    def record(self, position: int, mark: Mark, workers: int, finished: bool = False) -> Tensor:
        """The fields of a Record, until the next call."""
        rate = float(self.own.optimizer.param_groups[0]["lr"])
        own = self.phase, position, self.pace, self.moved_at, rate
        span = self.span if self.pace or self._last_move is None else 0
        self._floats[:] = *own, *mark, finished, self.base, self.start, span, workers
        return self._tensor

    def record_after_step(self, batches: int, mark: Mark, workers: int) -> Tensor:
        expected = self.fractions.after(batches) if self.fractions and not self.pace else None
        self.recorded = expected[0] if expected else (self.at_begin or 0) + self.pace
        self._pushed = mark, self.recorded
        record = self.record(self.recorded, mark, workers)
        if expected:
            self._floats[Record._fields.index("rate")] = expected[1]
        return record

    def is_own_forecast(self, record: Record) -> bool:
        """Of a lone worker's last step. The script has since shown what it does after that."""
        return record.workers == 1 and (record.mark, record.position) == self._pushed

    def note_push(self, batches: int, workers: int) -> None:
        """One step of another size, as for a skipped batch, leaves the span as it is."""
        is_repeat, self._last_batches = batches == self._last_batches, batches
        if batches == self.span:
            self._is_usual_span = True
        elif is_repeat:
            if self._is_usual_span:  # The steps so far keep their size.
                steps = max(math.floor(self.steps_in(self._trained, workers)), 0)
                self.base = self.position_after(steps)
                self.start += steps * workers * self.span
            self.span, self._is_usual_span = batches, True
        elif not self._is_usual_span:
            self.span = max(batches, self.span)
        self._is_whole_step = batches >= self.span

    def note_unfinished_step(self) -> None:
        self._is_whole_step = False

    def enter(self, base: int, start: int, span: int) -> None:
        self.base, self.start, self.span = base, start, span
        self._last_batches, self._is_usual_span = 0, False
        self._has_had_pace, self._needs_base = self.pace > 0, False

    def observe(self, clock: int, workers: int) -> None:
        self.is_misrecorded = self.can_replay and self.recorded not in (None, self.position)
        if self.skips_overflow(workers) or self.at_begin is None or not self._is_whole_step:
            return
        move = self.position - self.at_begin
        self.pace = max(move, 0) if self.can_replay and self._last_move in (None, move) else 0
        self._needs_base = bool(self.pace and self._last_move and not self._has_had_pace)
        self._has_had_pace = move >= 0 and (self._has_had_pace or self.pace > 0)
        has_moved = move or (self.fractions and self.fractions.is_moving)
        self.moved_at = clock if has_moved else self.moved_at
        self._last_move = move
        if self._owes_step:
            self.advance_to(self.position + self.pace)
            self.at_begin, self._before, self._owes_step = self.position - move, None, False
        if not self.pace:  # As when a script stops stepping a warm-up.
            self.advance_to(self.position + self._held)
            self._held = 0

    def skips_overflow(self, workers: int) -> bool:
        """Whether it stood still for a step that overflowed. Those batches then do not count."""
        batches, self.overflowed = self.overflowed, 0
        if not batches or self.position != self.at_begin:
            return False
        self.start += batches * workers * self._follows_data
        return True

    def note_announced(self, fields: object) -> None:
        self.announced, self.recorded, self.is_misrecorded = fields, self.at_begin, False

    def go_on_from(self, record: Record, by_own_count: bool) -> None:
        is_first = not self.has_stepped
        if is_first:
            self.pace, self.moved_at = record.pace, record.moved_at
        elif self.lacks_pace and record.pace == self._only_move:  # Another worker has seen it.
            self.pace = record.pace
        if not self.can_replay and is_first:
            self.catch_up_with(record)
        elif self.can_replay and (is_first or self.pace):
            if (
                is_first
                and self.lacks_predecessor
                and self.position < record.position
                and self.pace
            ):
                self.scale_to(record)
            lacks_step = by_own_count and record.is_of_first_step
            self.advance_to(record.position + self.pace * lacks_step)
            self._owes_step = lacks_step and not self.pace
            self.show_fraction(record)

    def show_fraction(self, record: Record) -> None:
        if self.fractions and record.moved_at and not record.pace:
            self.fractions.show(record.position, record.rate)

    def catch_up_with(self, record: Record) -> None:
        """For a plateau, which can have lowered the rate only in steps that this one lacks."""
        if record.position > self.position:
            self.lower_rate_to(record.rate)
            self.own.last_epoch = record.reached

    def find_pace(self, record: Record) -> bool:
        """True if the script must first show whether that record's step was the scheduler's too."""
        is_in_doubt = record.is_of_first_step and self.position == record.position
        if not (is_in_doubt and self.can_replay and not self.has_stepped):
            return False
        self._owes_step = False
        return True

    def position_after(self, steps: int) -> int:
        return self.base + self.pace * steps

    def steps_in(self, batches: float, workers: int) -> float:
        """That DDP takes for the pass's first so many batches."""
        return (batches - self.start) / (workers * self.span)

    def follow(self, progress: PassProgress, workers: int) -> None:
        """A lone worker's own count is right, whatever the sizes of its batches."""
        self._trained, self._follows_data = progress.trained, True
        if self._needs_base:
            self.base, self.start = self.position, math.floor(progress.trained)
            self._needs_base = False
        if workers == 1:
            return
        if self.pace and self.span:
            target = self.position_after(math.floor(self.steps_in(progress.trained, workers)))
            own = self.position
            if target < own and self._before is not None and self.at_begin is not None:
                self.take_back(self._before, own - self.at_begin)
            self.advance_to(target)
            self._held += own - self.position
        self._before = self.snapshot() if self.may_have_pace else None

    def note_end_of_share(self) -> None:
        if self.at_begin is not None and self.can_replay:
            self._only_move = self.position - self.at_begin

    def go_to_end(self, batches: float, workers: int, are_all: bool) -> None:
        """Of a pass of so many. A worker's only step may show the pace, but not who else comes."""
        if are_all and self._last_move is None and self.can_replay and not self.pace:
            self.pace = max(self.position - (self.at_begin or 0), 0)
        if workers > 1 and self.pace and self.span:
            self.advance_to(self.position_after(math.ceil(self.steps_in(batches, workers))))

    def begin_loop(self) -> None:
        self.at_begin = self._before = self.announced = self.recorded = None
        self.is_placed = self.is_misrecorded = self._follows_data = False

    def end_loop(self) -> None:
        self._left_at = self.position

    def go_on_within_epoch(self, record: Record, rolled_back: bool, is_amid_data: bool) -> None:
        """As the first step begins, or the first after a rollback."""
        if not (self.fractions and record.moved_at) or record.pace:
            return
        if rolled_back:
            self.fractions.go_back(record.position, record.rate)
        elif not self.has_stepped:
            self.fractions.go_on(is_amid_data)
            if self.fractions.is_moving:
                # The move into the next epoch shows no pace.
                self._last_move, self.moved_at = 0, record.moved_at

    def note_placed(self) -> None:
        self._left_at = 0
        if not self.is_placed:
            self._at_loop, self.recorded = self._here(), self.position
        self.at_begin, self.is_placed, self.has_stepped = self.position, True, True

    def begin_epoch(self) -> None:
        """No step goes on after a rollback to before this."""
        self.origin = self._at_loop = self._here()
        self._left_at = max(self._left_at, self.position)

    def scale_to(self, record: Record) -> None:
        """Gives the rate what the scheduler before this one did to it, whose record is gone."""
        self.advance_to(record.position - record.pace)
        pushed, now = self.rates[0], kept_copy(self.snapshot())
        self.advance_to(record.position)
        change = abs(self.rates[0] - pushed)  # A blend of several steps' records is that far off.
        self.restore(now)
        if pushed and not math.isclose(record.rate, pushed, rel_tol=1e-3, abs_tol=change):
            for group in self.own.optimizer.param_groups:
                group["lr"] = group["lr"] * record.rate / pushed

    def _here(self) -> tuple[int, Snapshot]:
        return self.position, kept_copy(self.snapshot())


def rewind(followed: Sequence[Followed], positions: Mapping[Followed, int]) -> None:
    """Takes some back to those positions or before. The rate keeps what the others have done."""
    is_within_loop = all(each._at_loop[0] <= position for each, position in positions.items())
    points = {each: each._at_loop if is_within_loop else each.origin for each in followed}
    rates = [_rates_in(points[each][1]) for each in positions]
    others = {
        each: each.position
        for each in sorted(followed, key=lambda it: it.moved_at)
        if each not in positions and each.can_replay and _rates_in(points[each][1]) in rates
    }
    for each in (*others, *positions):
        each.restore(kept_copy(points[each][1]))
        each._held = each._left_at = 0
        each._pushed = None
    for each, position in others.items():
        each.advance_to(position)


def _rates_in(snapshot: Snapshot) -> list[float]:
    return [float(group["lr"]) for group in snapshot[1]]
