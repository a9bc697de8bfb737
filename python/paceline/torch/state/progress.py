"""How far a script has come through its loops."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from paceline._errors import InvalidArgument
from paceline._step import Ticket
from paceline.torch.model.mirror import Mirror
from paceline.torch.state.edits import Gap
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.meeting import Meeting
from paceline.torch.state.place import MOST_LOOPS, Place, Stage
from paceline.torch.state.records import Claim, Records
from paceline.torch.state.rollbacks import Rollbacks


class Data(NamedTuple):
    """Of a loop."""

    name: str | None  # Of its pass. None for batches of the script's own.
    is_over_files: bool = False  # Such a pass may get more, so it is never finished for good.


def _stage_in(data: Data) -> Stage:
    return Stage.BUSY if data.name is None else Stage.RAN_OUT


def _gap_name(place: Place) -> str:
    return f"{place.origin}, epoch {place.epoch}, loop {place.loops}"


class Progress:
    """It tells the other workers, and notes what a rollback must not undo."""

    def __init__(
        self, records: Records, mirror: Mirror, meeting: Meeting, rollbacks: Rollbacks
    ) -> None:
        self._records, self._mirror = records, mirror
        self._meeting, self._rollbacks = meeting, rollbacks
        self.epoch: tuple[str, int] | None = None  # With the name of its epochs().
        self.is_open = False  # A loop has begun and not ended. The script may have left it.
        self.steps = 0  # That the latest loop has begun.
        self.has_gradient = False  # One of those has had one, even if it was skipped.
        self.has_own_batches = False  # Since the origin.
        self.is_replay = False  # An earlier release has trained all that the script has passed.
        # Held during an edit after such batches, which a restarted worker would train again.
        self.edit_under_way = Claim(records, "of an edit under way")
        self._data: Data | None = None  # Of the latest loop.
        self._finished_pass: str | None = None  # If that loop has come to its end for good.
        self._left = 0  # Loops over own batches since the origin that have not run out.
        self._has_trained = False  # Since the origin.
        self._old_passes: list[tuple[str, str]] = []  # This epoch's that other epochs() finished.
        self._origin: Gap | None = None  # If that is the end of epochs().
        # An epoch's later loops over own batches that have had no gradient so far. A rank may be
        # alone in such a loop, so it keeps its place.
        self._scoring = 0
        self._workers = 1  # That have batches of their own, if this one has.
        self._has_sat_out = False  # It has skipped every batch of one in which others trained.
        self._earlier_ticket = mirror.ticket  # Of a step that is not the latest loop's to report.
        # Of passes that were left after a dropped step, with the version that this went by.
        self._unrepeated: dict[str | None, tuple[Ticket, int]] = {}

    @property
    def is_resumable(self) -> bool:
        """Whether a restart would go on in the middle of the latest loop."""
        is_pass = self._data is not None and self._data.name is not None
        return is_pass or self._records.worker._bookmark.is_used

    def gap(self) -> Gap:
        """The one that the script is in."""
        place = self._meeting.place
        if self._finished_pass is not None and self.epoch is None:
            return Gap(f"pass {self._finished_pass}", is_unique=True)
        if self._origin is not None and not place.loops:
            return self._origin
        follows = None if self._origin is None else self._origin.name
        return Gap(_gap_name(place), is_unique=self.epoch is not None, follows=follows)

    def retries(self) -> dict[str, int]:
        """For an edit's record. After a caught error, a script may have begun one loop twice."""
        return {"loops": self._meeting.place.loops, "left": self._left} if self._left else {}

    def skip_retries(self, edit: dict[str, Any]) -> int:
        """A restart that has trained nothing has had no such errors. Gives the loops it lacks."""
        meeting, place = self._meeting, self._meeting.place._replace(loops=edit.get("loops", 0))
        lacking = place.loops - meeting.place.loops
        is_there = 0 < lacking <= edit.get("left", 0) and _gap_name(place) == edit["gap"]
        if self._has_trained or not is_there:
            return 0
        meeting.go_to(place, meeting.resting)
        self._left = edit["left"]
        return lacking

    def count_from(self, place: Place, stage: Stage, gap: Gap | None = None) -> None:
        self._origin, self._left, self._has_trained, self._old_passes = gap, 0, False, []
        self._meeting.go_to(place, stage)
        self._mirror.late_steps.expect(False)
        self.has_own_batches, self._data, self._finished_pass = False, None, None
        self._scoring, self._has_sat_out, self._mirror.before_next_version = 0, False, None

    def is_taken_up(self, data: Data) -> bool:
        """Whether it goes on with the loop that it has left: by its pass, or from a cursor."""
        worker = self._records.worker
        goes_back = worker._bookmark.is_used and worker.rolled_back_at > self._records.since
        return self.is_open and data == self._data and (data.name is not None or goes_back)

    def may_only_score(self, data: Data) -> bool:
        """Whether a rank may be alone in the loop that it is about to begin."""
        return bool(self.epoch and data.name is None and self._meeting.place.loops)

    def begin_loop(self, data: Data, workers: int) -> None:
        old = []
        if self.epoch is not None and data.name is not None and not data.is_over_files:
            other = self._allow_finished(data.name, self.epoch)
            old = [] if other is None else [(data.name, other)]
        if data.name is None and not self.has_own_batches:
            self.edit_under_way.await_release()
        self._workers = workers
        self._unrepeated.pop(data.name, None)
        self._mirror.late_steps.expect(False)
        if self.may_only_score(data):
            self._scoring += 1
            self._meeting.announce(Stage.JUDGING)
        else:
            self._count_loops(1, data)
        self._old_passes += old
        self.has_gradient, self._earlier_ticket = False, self._mirror.ticket
        self.is_open, self.steps, self._data, self._finished_pass = True, 0, data, None

    def take_up(self, data: Data) -> None:
        self._mirror.before_next_version = None
        if self.epoch and not self._scoring:
            self._meeting.announce(_stage_in(data))

    def note_gradient(self) -> None:
        if self._scoring and (epochs := self._meeting.epochs) is not None:
            self._require_same_loop(epochs)
            epochs.note_trained(self._meeting.place.loops + self._scoring)
            self._count_loops(self._scoring, Data(None))
        if self._meeting.epochs is not None and self._data == Data(None):
            self._meeting.epochs.attendance.note_own_gradient()
        self.has_gradient = self._has_trained = True

    def _require_same_loop(self, epochs: Epochs) -> None:
        """Ranks that give one loop two numbers would train it in turn."""
        if self._workers == 1 or self._mirror.runs_freely:
            return
        first = self._meeting.place.loops + 1
        scored = range(first, first + self._scoring - 1)
        if self._has_sat_out or any(map(epochs.is_trained, scored)):
            raise InvalidArgument(
                "this rank has skipped every batch of a loop while others trained, so its steps "
                "may no longer be joined with theirs. Between two loops that train, score over the "
                "loader itself, without steps(). To sit a loop out, write optimizer.steps([])"
            )

    def _count_loops(self, count: int, data: Data) -> None:
        self.gap().close(self._records)
        meeting, place = self._meeting, self._meeting.place
        # Nobody waits for the others at the end of own batches, so one may still be in those.
        if data.name is not None and not (self.epoch or self.has_own_batches):
            place, self._origin = Place(f"pass {data.name}"), None
        meeting.go_to(place._replace(loops=place.loops + count, edits=0), _stage_in(data))
        self.has_own_batches |= data.name is None
        self._scoring = 0
        if data.name is None and meeting.epochs is not None:
            meeting.epochs.owners = self._workers

    def await_others_batches(self) -> None:
        """A rank with fewer would judge weights, and count a schedule, without their last steps."""
        meeting, data = self._meeting, self._data
        if meeting.epochs is None or data is None or data.name is not None:
            return
        if self._scoring:
            if self._is_for_scoring(meeting.epochs):
                return
            self._has_sat_out |= self.steps > 0
            self._count_loops(self._scoring, data)
        # If it has only scored, others that wait for it elsewhere have no part in this loop.
        with suppress(*[InvalidArgument] * bool(self.steps and not self.has_gradient)):
            meeting.await_others(Stage.RAN_OUT)

    def _is_for_scoring(self, epochs: Epochs) -> bool:
        """Of a loop that ends with no gradient. A rank with no batches hears it from the others."""
        meeting, loop = self._meeting, self._meeting.place.loops + self._scoring
        if self._workers > 1 and self.steps:
            epochs.note_scored(loop)
        elif self._workers > 1:
            with suppress(InvalidArgument):  # They have scored, and wait for it elsewhere.
                meeting.await_judges(lambda: epochs.is_scored(loop))
        return not epochs.is_trained(loop) and (self.steps > 0 or epochs.is_scored(loop))

    def require_only_scored(self) -> None:
        """At an epoch's end, of the loops that this rank has not waited in."""
        meeting, place = self._meeting, self._meeting.place
        if not self._scoring or (epochs := meeting.epochs) is None or epochs.is_behind():
            return
        try:
            meeting.place = place._replace(loops=MOST_LOOPS)
            meeting.await_others(Stage.BUSY, needs=dict)
        finally:
            meeting.place = place
        if any(epochs.is_trained(place.loops + 1 + it) for it in range(self._scoring)):
            raise InvalidArgument(
                "this rank has skipped every batch of a loop in which others have trained, and has "
                "gone on before their steps. Give it no batches there, as in optimizer.steps([])"
            )

    def require_new_data(self, is_behind: Callable[[], bool]) -> None:
        """At an epoch's end. Beside a loop that is new, a finished pass may well be skipped."""
        are_all_old = self._old_passes and len(self._old_passes) == self._meeting.place.loops
        if self.epoch and are_all_old and not is_behind():
            (name, other), (own, number) = self._old_passes[0], self.epoch
            raise InvalidArgument(
                f"epoch {number} of '{own}' has trained nothing, since other epochs() have "
                f"finished all its passes, as '{other}' has '{name}'. Give each epoch's pass a "
                f"name of its own, as in Pass(f'{own} {{epoch}}', ...). With no new data, leave "
                "these epochs out"
            )

    def note_left(self) -> None:
        """A `break` looks like an error here, so the others hear of it once the script goes on."""

        def await_others() -> None:
            records = self._records
            if records.worker.rolled_back_at > records.since:
                return
            self._require_last_step()  # Before anybody validates without it.
            with records.within(self._mirror.timeout):
                is_own = self._data == Data(None)
                self._meeting.await_others(Stage.RAN_OUT if is_own else Stage.JUDGING)

        if self.is_open:
            self._expect_late_steps()
        if self.is_open and self.epoch and not self._scoring:
            self._mirror.outdate(await_others)

    def _expect_late_steps(self) -> None:
        self._mirror.late_steps.expect(self.has_own_batches and self.epoch is None)

    def release_others(self, is_last_chance: bool = False) -> bool:
        """As the script waits for them in a way of its own. False if it is too soon to tell."""
        if is_last_chance:
            self._mirror.late_steps.note_barrier()
        ticket = self._mirror.ticket
        if self._mirror.before_next_version is None or self._has_lost_its_last_step():
            return True
        if ticket is not None and ticket._fate() == "pending" and not is_last_chance:
            return False
        self._meeting.announce(Stage.JUDGING)
        return True

    def _has_lost_its_last_step(self) -> bool:
        """A pass hands its batch out again, but not for the step that the others have taken."""
        is_joined = self._workers > 1 and self._is_in_lockstep()
        return self._dropped_ticket() is not None and (self._data == Data(None) or is_joined)

    def _dropped_ticket(self) -> Ticket | None:
        ticket = None if self._mirror.ticket is self._earlier_ticket else self._mirror.ticket
        return ticket if ticket is not None and ticket._fate() == "dropped" else None

    def _is_in_lockstep(self) -> bool:
        """Otherwise nothing says which of a pass's batches come before a `break`."""
        return not (self._mirror.runs_freely or self._records.worker.stopped)

    def _require_last_step(self) -> None:
        """It raises once."""
        if (ticket := self._mirror.ticket) is not None and self._has_lost_its_last_step():
            self._earlier_ticket = ticket
            ticket.wait()

    def _leave_pass(self) -> None:
        """Own batches wait for the next loop over their source, or else close() names them."""
        name = self._data.name if self.is_open and self._data else None
        if name is not None and (ticket := self._dropped_ticket()) and self._is_in_lockstep():
            self._unrepeated[name], self._earlier_ticket = (ticket, self._records.since), ticket

    def require_passes_saved(self) -> None:
        """Before an edit, which a repeat could only come after."""
        while self._unrepeated:
            _, (ticket, since) = self._unrepeated.popitem()
            if self._records.worker.rolled_back_at <= since:
                ticket.wait()

    def end_loop(self) -> None:
        """Its batches have run out. The model then stands at a version that has all its steps."""
        records, data = self._records, self._data
        self._mirror.show_newest()
        self._expect_late_steps()
        self._rollbacks.note_steps()
        self.is_replay = not self.steps
        if data is not None and data.name is not None and not records.worker.stopped:
            name = f"pass {data.name}"
            end = {"epoch": self.epoch, "came_late": records.worker.came_late}
            found = records.put_once(name, end | {"stepped_at": records.stepped_at()})
            self._rollbacks.note_record(f"the end of pass '{data.name}'", name)
            self._finished_pass = None if data.is_over_files else data.name
            self.is_replay &= found["came_late"]
        self.is_open = False

    def leave_loop(self) -> None:
        """Of one that the script has left early, and that has been closed."""
        if self.is_open:
            self._mirror.freshen()
            self._leave_pass()
            self._mirror.before_next_version = None
            self._rollbacks.note_steps()
            self._left += self._data == Data(None)
            self.is_open = self.is_replay = False

    def _allow_finished(self, name: str, epoch: tuple[str, int]) -> str | None:
        """A restart finds its epoch's pass finished. Another epoch's would train nothing.

        Gives the name of other epochs() that have finished it.
        """
        end = self._records.get(f"pass {name}")
        ended_in = epoch if end is None else tuple(end["epoch"] or ())
        if ended_in != epoch and ended_in[:1] == epoch[:1]:
            raise InvalidArgument(
                f"pass '{name}' was finished in epoch {ended_in[1]}, so this epoch would train "
                f"nothing. Give each epoch's pass a name, as in Pass(f'{name} {{epoch}}', ...)"
            )
        self._records.worker._skips_finished_passes = ended_in == epoch
        return None if ended_in in (epoch, ()) else str(ended_in[0])
