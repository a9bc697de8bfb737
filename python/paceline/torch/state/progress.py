"""How far a script has come through its loops."""

from typing import NamedTuple

from paceline._errors import InvalidArgument
from paceline.torch.model.mirror import Mirror
from paceline.torch.state.edits import Gap
from paceline.torch.state.meeting import Meeting, Place, Stage
from paceline.torch.state.records import Claim, Records
from paceline.torch.state.rollbacks import Rollbacks


class Data(NamedTuple):
    """Of a loop."""

    name: str | None  # Of its pass. None for batches of the script's own.
    is_over_files: bool = False  # Such a pass may get more, so it is never finished for good.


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
        name = f"{place.origin}, epoch {place.epoch}, loop {place.loops}"
        return Gap(name, is_unique=self.epoch is not None)

    def count_from(self, place: Place, stage: Stage) -> None:
        self._meeting.go_to(place, stage)
        self.has_own_batches, self._data, self._finished_pass = False, None, None

    def is_taken_up(self, data: Data) -> bool:
        """Whether it goes on with the loop that it has left: by its pass, or from a cursor."""
        worker = self._records.worker
        goes_back = worker._bookmark.is_used and worker.rolled_back_at > self._records.since
        return self.is_open and data == self._data and (data.name is not None or goes_back)

    def begin_loop(self, data: Data) -> None:
        if self.epoch is not None and data.name is not None and not data.is_over_files:
            self._allow_finished(data.name, self.epoch)
        if data.name is None and not self.has_own_batches:
            self.edit_under_way.await_release()
        self.gap().close(self._records)
        place = self._meeting.place
        # Nobody waits for the others at the end of own batches, so one may still be in those.
        if data.name is not None and not (self.epoch or self.has_own_batches):
            place = Place(f"pass {data.name}")
        self._meeting.go_to(place._replace(loops=place.loops + 1, edits=0), Stage.BUSY)
        self.has_own_batches |= data.name is None
        self.has_gradient = False
        self.is_open, self.steps, self._data, self._finished_pass = True, 0, data, None

    def await_others_batches(self) -> None:
        """A rank with fewer would judge weights, and count a schedule, without their last steps."""
        records, data = self._records, self._data
        has_only_scored = self.steps and not self.has_gradient  # It may be alone in such a loop.
        if self.epoch and data is not None and data.name is None and not has_only_scored:
            self._meeting.await_others(Stage.JUDGING, records.timeout)

    def end_loop(self) -> None:
        """Its batches have run out. The model then stands at a version that has all its steps."""
        records, data = self._records, self._data
        self._mirror.show_newest()
        self._rollbacks.note_steps()
        self.is_replay = not self.steps
        if data is not None and data.name is not None and not records.worker.stopped:
            name = f"pass {data.name}"
            end = {"epoch": self.epoch, "came_late": records.worker.came_late}
            found = records.put_once(name, end)
            self._rollbacks.note_record(f"the end of pass '{data.name}'", name)
            self._finished_pass = None if data.is_over_files else data.name
            self.is_replay &= found["came_late"]
        self.is_open = False

    def leave_loop(self) -> None:
        """Of one that the script has left early, and that has been closed."""
        if self.is_open:
            self._mirror.freshen()
            self._rollbacks.note_steps()
            self.is_open = self.is_replay = False

    def _allow_finished(self, name: str, epoch: tuple[str, int]) -> None:
        """A restart finds its epoch's pass finished. Another epoch's would train nothing."""
        end = self._records.get(f"pass {name}")
        ended_in = epoch if end is None else tuple(end["epoch"] or ())
        if ended_in != epoch and ended_in[:1] == epoch[:1]:
            raise InvalidArgument(
                f"pass '{name}' was finished in epoch {ended_in[1]}, so this epoch would train "
                f"nothing. Give each epoch's pass a name, as in Pass(f'{name} {{epoch}}', ...)"
            )
        self._records.worker._skips_finished_passes = ended_in == epoch
