"""One run through a loop's batches. A generator could not go on after an error."""

from collections.abc import Iterator
from typing import Any

from paceline._errors import InvalidArgument, RolledBack
from paceline.torch.loop.distributed import watch_collectives
from paceline.torch.loop.open_step import OpenStep
from paceline.torch.loop.rig import Rig
from paceline.torch.loop.schedule import Schedule
from paceline.torch.loop.source import Drawn, Source


class Loop(Iterator[Any]):
    def __init__(self, rig: Rig, source: Source, schedule: Schedule) -> None:
        self._rig, self.source, self.schedule = rig, source, schedule
        self._refuse_collectives = watch_collectives(source.name, lambda: source.has_repeated)
        self._step: OpenStep | None = None
        self._recall = source.recall() if rig.course.may_pass_over() else None
        self._has_run_out = False
        if self._recall and (earlier := rig.course.earlier_batches(source.timeout)) is not None:
            self._has_run_out = self._recall.pass_over(earlier)
            rig.course.on_skipped_retry(self._recall.pass_over_retry)
        self.is_finished = self.is_closed = False
        self.has_lost_a_step = False  # It was left amid a group, right after a step().
        self.handed_out = 0  # Less those that Lightning's epoch was lengthened by.
        rig.scaler.begin_loop()
        with rig.mirror.blaming_rollback():  # A named schedule has a table.
            schedule.begin()

    @property
    def batch_in_hand(self) -> OpenStep | None:
        """Its step, if a batch has yet to end."""
        return self._step if self._step is not None and self._step.has_open_batch else None

    def __next__(self) -> Any:
        if self.is_finished:
            raise StopIteration
        if self.is_closed:
            raise InvalidArgument(
                "another loop or an epoch's end has ended this loop, and its unsaved batches have "
                "gone back. Validate over the loader itself, in `with optimizer.paused():`"
            )
        try:
            batch = self._next_batch()
        except BaseException as error:
            if isinstance(error, RolledBack):
                self._rig.course.note_push(None)
            self._give_back()
            raise
        if batch is None:
            raise StopIteration
        self.handed_out += 1
        return batch.batch

    def close(self) -> None:
        """It waits for nothing, so it may run whenever the script lets go of the loop."""
        if not self.is_closed:
            self.is_closed = True
            self.has_lost_a_step = self._step is not None and self._step.is_left_after_step
            try:
                self._give_back()
                self._rig.scaler.reset()
                if self._recall is not None:
                    is_whole = self._has_run_out and not self._rig.worker.stopped
                    self._rig.course.describe_batches(self._recall.had(is_whole), self._recall.rows)
            finally:
                self.schedule.close()
                self._rig.course.note_loop_closed()

    def _next_batch(self) -> Drawn | None:
        if self._step is not None:
            self._step.leave_batch()
        while not self._has_run_out:
            if self._step is not None and (batch := self._step.hand_out()) is not None:
                return batch
            self._begin_step()
        self._finish()
        return None

    def _begin_step(self) -> None:
        rig, self._step = self._rig, None
        if (opened := self.source.next_step()) is None:
            self._has_run_out = True
            return
        step, draws = opened
        self._refuse_collectives()
        self.source.recount(False)
        rig.course.begin_step()
        rig.clock = step.clock
        with rig.mirror.blaming_rollback():
            rig.groups.name_rates(rig.course)
            self.schedule.begin_step(step)
        rig.scaler.begin_step(step)
        rig.gradients.clear()
        rig.mirror.begin(step, self.source.timeout)
        self._step = OpenStep(rig, self.source, self.schedule, step, draws, self._check)

    def _finish(self) -> None:
        worker, is_own = self._rig.worker, self.source.name is None
        if is_own:
            batches = self.source.batches_used()
            self._rig.course.note_own_batches(batches, self._rig.workers, self.source.timeout)
        self._rig.course.await_others_batches(self.source.timeout)
        if not worker.stopped:
            is_replay = worker.came_late and not (is_own or self._rig.course.is_in_epoch)
            with self._rig.mirror.blaming_rollback():
                self.schedule.finish(is_replay, self._most_own_batches)
        self._rig.course.end_loop(self.source.timeout)
        if self.schedule.plateaus_after_replay and self._is_verdict_due():
            self.schedule.plateaus_after_replay = []
        self.close()
        self.is_finished = True

    def _is_verdict_due(self) -> bool:
        """Lightning comes only to a pass that its plateau has yet to judge. A script may not."""
        source, course = self.source, self._rig.course
        with course.within(source.timeout):
            return source.counts_by_loop and course.resume.is_at_end_of(source.name or "")

    def _most_own_batches(self) -> int:
        return self._rig.course.most_own_batches(self._rig.workers, self.source.timeout)

    def _check(self) -> None:
        self.schedule.require_untouched()
        self._refuse_collectives()

    def _give_back(self) -> None:
        step, self._step = self._step, None
        self.source.close()
        if step is not None:
            step.give_back()
        else:  # One may have failed to begin.
            self._rig.mirror.end(None)
