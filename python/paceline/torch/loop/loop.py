"""One run through a loop's batches. A generator could not go on after an error."""

from collections.abc import Iterator
from typing import Any

from paceline._errors import InvalidArgument, StepDropped
from paceline.torch.loop.distributed import watch_collectives
from paceline.torch.loop.open_step import OpenStep
from paceline.torch.loop.rig import Rig
from paceline.torch.loop.schedule import Schedule
from paceline.torch.loop.source import Drawn, Source


def refuse_scoring(rig: Rig, source: Source, sign: str) -> None:
    """A rank that scored alone would wait for the others, or take the place of their loop."""
    if source.name is None and rig.course.is_in_epoch and rig.workers > 1:
        raise InvalidArgument(
            "in epochs(), all ranks train together in each loop over their own batches, and "
            f"{sign}. To score, loop over the batches themselves, without optimizer.steps() and "
            "skip()"
        )


class Loop(Iterator[Any]):
    def __init__(self, rig: Rig, source: Source, schedule: Schedule) -> None:
        self._rig, self.source, self.schedule = rig, source, schedule
        self._refuse_collectives = watch_collectives(source.name)
        self._step: OpenStep | None = None
        self._has_run_out = self._is_for_training = False
        self.is_finished = self.is_closed = False
        self.has_lost_a_step = False  # It was left amid a group, right after a step().
        self.handed_out = 0
        self._earlier_ticket = rig.mirror.ticket  # Of no step for which this loop must answer.
        self._since = rig.worker.rolled_back_at
        self._as_left: object = None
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
        except BaseException:
            self._give_back()
            self._earlier_ticket = self._rig.mirror.ticket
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
            finally:
                self.schedule.close()
                self._rig.course.note_loop_closed()
                self._as_left = self._settings()

    def hand_over(self) -> None:
        """To a loop over the same pass. That repeats a dropped step, if it would train alike."""
        self.close()
        if self._as_left == self._settings():
            self._earlier_ticket = self._rig.mirror.ticket

    def require_last_step_saved(self) -> None:
        """Of a loop that the script has left. It waits for that step, and raises once."""
        worker, ticket = self._rig.worker, self._rig.mirror.ticket
        if self.is_finished or not self.is_closed or ticket in (None, self._earlier_ticket):
            return
        assert ticket is not None
        if ticket._fate() == "pending":
            ticket._settle(self.source.timeout)
        self._earlier_ticket = ticket
        if worker.stopped or worker.rolled_back_at != self._since:  # Those have their own rules.
            return
        if ticket.state == "dropped":
            raise StepDropped(
                "the last loop was left early, and the job has dropped its last step, so the model "
                "lacks that. Start the script again, or catch this error to go on without the "
                "step. A loop that runs to its end repeats a dropped step, so in place of `break`, "
                "give steps() a shorter pass or fewer batches"
            )

    def _settings(self) -> object:
        thawed = [it.requires_grad for it in self._rig.mirror.model.parameters()]
        return self.schedule.rates_now(), self._rig.clip_norm, thawed

    def _next_batch(self) -> Drawn | None:
        if self._step is not None:
            self._step.leave_batch()
            self._is_for_training |= self._step.is_for_training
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
        rig.course.begin_step()
        rig.clock = step.clock
        if self._since != rig.worker.rolled_back_at:  # The loop has gone back with the job.
            self._since, self._earlier_ticket = rig.worker.rolled_back_at, rig.mirror.ticket
        with rig.mirror.blaming_rollback():
            self.schedule.begin_step(step)
        rig.scaler.begin_step(step)
        rig.gradients.clear()
        rig.mirror.begin(step, self.source.timeout)
        self._step = OpenStep(rig, self.source, self.schedule, step, draws, self._check)

    def _finish(self) -> None:
        worker, is_own = self._rig.worker, self.source.name is None
        if self.handed_out and not (self._is_for_training or worker.stopped):
            refuse_scoring(
                self._rig,
                self.source,
                "this rank has only called skip(). If those were bad batches for training, write "
                "skip(everyone=False)",
            )
        self._rig.course.await_others_batches(self.source.timeout)
        if not worker.stopped:
            is_replay = worker.came_late and not (is_own or self._rig.course.is_in_epoch)
            with self._rig.mirror.blaming_rollback():
                self.schedule.finish(is_replay)
        self._rig.course.end_loop(self.source.timeout)
        self.close()
        self.is_finished = True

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
