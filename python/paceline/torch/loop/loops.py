"""Begins an optimizer's loops, of which one at a time is open."""

from collections.abc import Collection, Sequence
from typing import Any

import paceline
from paceline import _convert, _unsaved
from paceline._errors import InvalidArgument, StepDropped
from paceline.torch.loop.foresight import Foresight
from paceline.torch.loop.loop import Loop
from paceline.torch.loop.named_schedule import NamedSchedule
from paceline.torch.loop.open_step import OpenStep
from paceline.torch.loop.rates import Rates
from paceline.torch.loop.rig import Rig
from paceline.torch.loop.schedule import Schedule
from paceline.torch.loop.schedulers import count_of
from paceline.torch.loop.scoring import Scoring
from paceline.torch.loop.sizes import length_of
from paceline.torch.loop.source import Plan, Source
from paceline.torch.state.old_schedules import OldSchedule


class Loops:
    def __init__(self, rig: Rig, rates: Rates, observer: paceline.Observer) -> None:
        self._rig, self._rates, self._observer = rig, rates, observer
        self.worker = rig.worker
        self.latest: Loop | None = None
        self._named: dict[str, tuple[NamedSchedule, Sequence[Any]]] = {}
        self._counted: Plan | None = None  # Of the latest, if the script has asked for its length.
        self._foresight = Foresight(rig.mirror)
        self._stepped_passes: set[str | None] = set()
        _unsaved.watch(self)

    @property
    def is_open(self) -> bool:
        return self.latest is not None and not self.latest.is_closed

    @property
    def batch_in_hand(self) -> OpenStep | None:
        return None if self.latest is None else self.latest.batch_in_hand

    def progress(self) -> object:
        """It changes whenever a batch begins or ends."""
        return self.latest, self.latest and self.latest.handed_out, self.batch_in_hand

    def begin(self, plan: Plan, is_counted: bool) -> Loop:
        rig = self._rig
        self.close()
        self._require_no_plateau_on_replay()
        rig.follow_groups()
        source = Source(rig.worker, plan, self._foresight)
        rig.course.begin_loop(source.name, plan.timeout, source.is_over_files, rig.workers)
        with rig.mirror.blaming_rollback():
            rig.groups.require_tables(stored := rig.worker.tables(timeout=plan.timeout))
        schedule = self._schedule(plan, source, stored)
        if rig.worker._bookmark.is_used:
            schedule.require_name_for_cursor()
        self._rates.expect_no_call()
        rig.cadence.begin_loop(plan)
        self.latest, self._counted = Loop(rig, source, schedule), plan if is_counted else None
        return self.latest

    def close(self) -> None:
        """Ends a loop that the script has left early."""
        if self.latest is not None:
            self.latest.close()
            self._require_not_cut_short(self.latest)
            if self._rig.course.is_in_epoch:
                with self._rig.mirror.blaming_rollback():
                    self.latest.schedule.settle()

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        """Called by Worker.close(), and before an export or a checkpoint."""
        if is_leaving or not self.is_open:
            self.close()

    def require_left(self) -> None:
        """Before a named edit."""
        if self.is_open and (self.batch_in_hand is not None or not self._has_had_its_length()):
            raise InvalidArgument(
                "a named edit comes between loops. For a change that is harmless to repeat, write "
                "editing(repeatable=True). Otherwise leave the loop first, and if you keep its "
                "iterator, close() that"
            )
        self.close()

    def _has_had_its_length(self) -> bool:
        """Whoever stops after len() batches means to have had them all, as Lightning does."""
        loop, plan = self.latest, self._counted
        return bool(loop and plan and loop.handed_out == (plan.limit or length_of(plan.batches)))

    def _require_not_cut_short(self, loop: Loop) -> None:
        """It raises once. The batches of a pass, or after a cursor, would come again."""
        has_had_its_length, self._counted = self._has_had_its_length(), None
        has_lost_a_step, loop.has_lost_a_step = loop.has_lost_a_step, False
        if has_lost_a_step and loop.source.name is None and not self.worker._bookmark.is_used:
            raise StepDropped(
                "the last loop was left after a step() amid a group of accumulate= batches, so "
                "that group is not trained. Leave a loop at a group's end, or give steps() only "
                "the batches that you want, as by islice()"
            )
        is_short = loop.source.has_repeated and loop.source.batches_used() < loop.handed_out
        if has_had_its_length and is_short and not loop.is_finished:
            raise StepDropped(
                "the last loop was left after len() batches, but some of those were repeats of a "
                "dropped step's, so its last batches are not trained. Let the loop run to its end"
            )

    def _require_no_plateau_on_replay(self) -> None:
        """After a pass that was finished earlier, the script has judged later weights."""
        plateaus = [] if self.latest is None else self.latest.schedule.plateaus_after_replay
        if any(count_of(each) != count for each, count in plateaus):
            raise InvalidArgument(
                "a ReduceLROnPlateau was stepped after a pass that the job had finished earlier, "
                "as in a restart, so it has judged later weights. Loop over optimizer.epochs(), "
                "which keeps it. Lightning has none, so there give the optimizer a fixed schedule"
            )

    def _schedule(self, plan: Plan, source: Source, stored: Collection[str]) -> Schedule:
        rates, rig = self._rates, self._rig
        told = rates.told if plan.scheduler is None else rates.check(plan.scheduler)
        schedulers = told or ([] if told == [] or rig.course.is_in_epoch else rates.by_default())
        if schedulers and source.is_over_files and plan.schedule is None:
            raise InvalidArgument(
                "a pass over files goes on from day to day, so only its schedule's name tells a "
                "restart from another day. A new name starts afresh, as in "
                "steps(..., schedule=f'day {day}'), and one that was given before goes on. If the "
                "scheduler moves only between loops, pass scheduler=[]"
            )
        if plan.schedule is not None:
            _convert.text("a schedule's name", plan.schedule)
        judged = next(iter(schedulers or rates.by_default()), None)
        old = OldSchedule.of(judged, self._observer, stored, plan.timeout)
        own = old if old and old.is_named(plan.schedule) else None
        has_name = schedulers and plan.schedule is not None
        named = self._named_schedule(plan.schedule, schedulers, own) if has_name else None
        if own and schedulers:
            self._take_over(own, schedulers[0], bool(told), plan.schedule, source.name)
        elif own and plan.schedule is not None and not rig.course.is_in_epoch:
            own.refuse_name_between_loops(plan.schedule)
        elif old and named and rig.worker._bookmark.is_used and not named.has_begun():
            old.refuse_new_name_with_cursor(named.name)
        is_assumed = told is None or bool(own and own.pace != 1 and not own.follows_loops)
        scoring = Scoring(rig.course, source, plan.scheduler is None)
        return Schedule(
            rates, schedulers, is_assumed, named, source, rig.workers, self._stepped_passes, scoring
        )

    def _take_over(
        self, old: OldSchedule, scheduler: Any, is_told: bool, name: str | None, data: str | None
    ) -> None:
        if is_told:
            old.refuse_moving_by_step()
        if name is not None:
            self._rates.driven(scheduler).adopt(f"schedule {name}", 0)
        elif data is not None and (origin := old.origin_in(data)) is not None:
            self._rates.driven(scheduler).adopt(f"pass {data}", origin)

    def _named_schedule(
        self, name: Any, schedulers: Sequence[Any], old: OldSchedule | None
    ) -> NamedSchedule:
        if name not in self._named:
            first = old.position if old else 0
            named = NamedSchedule(name, self.worker, self._observer, self._rig.course, first)
            self._named[name] = named, schedulers
        named, known = self._named[name]
        if known != schedulers:
            raise InvalidArgument(
                f"the schedule '{name}' is that of an earlier scheduler, and a new one would begin "
                "where that has ended. Give it its own name, as in steps(..., schedule='day 2')"
            )
        return named
