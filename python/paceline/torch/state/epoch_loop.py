"""Takes a script through the epochs of each epochs() that it calls."""

from collections.abc import Callable, Generator, Iterator
from contextlib import suppress
from typing import Any

from paceline._errors import Error, InvalidArgument, Unavailable
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.meeting import Place, Stage
from paceline.torch.state.progress import Progress
from paceline.torch.state.records import LAST_EDIT, Entries

# A generator that raises is over, so this one yields its timeouts, and tries again.
Turns = Generator[int | Unavailable, None, None]


class EpochLoop(Iterator[int]):
    """What epochs() gives."""

    def __init__(self, turns: Turns) -> None:
        self._turns = turns

    def __next__(self) -> int:
        turn = next(self._turns)
        if isinstance(turn, Unavailable):
            raise Unavailable(*turn.args)  # Another, as a cycle would keep a left loop alive.
        return turn

    def close(self) -> None:
        """As a `break`, for a loop that is kept in a variable."""
        self._turns.close()


class EpochLoops:
    """Of one optimizer. `close_loop` ends a loop over batches that the script has left."""

    def __init__(self, progress: Progress, close_loop: Callable[[], None]) -> None:
        self._progress, self._close_loop = progress, close_loop
        self._records, self._worker = progress.records, progress.records.worker
        self._meeting, self._rollbacks = progress.meeting, progress.rollbacks
        self._endings: dict[str, Callable[[], object]] = {}  # Of epochs() that were left early.
        self._first_states: dict[str, Entries] = {}

    def begin(self, epochs: Epochs, count: int, timeout: float | None) -> EpochLoop:
        # A second try of the first epoch begins as the first did. The job has later ones' state.
        epochs.state.agreed = self._first_states.setdefault(epochs.name, epochs.state.agreed)
        return EpochLoop(self._turns(epochs, count, timeout))

    def before_change(self) -> None:
        """Of the weights. A restart can then no longer judge an epoch that the script has left."""
        self._worker._refusal.raise_if_any()
        for name, end in list(self._endings.items()):
            end()
            del self._endings[name]

    def stop_job(self, timeout: float | None) -> None:
        """A worker that was left behind has judged an epoch that the others have gone on from."""
        with self._records.within(timeout):
            if (epochs := self._meeting.epochs) is not None:
                if epochs.is_behind():
                    return
                self._refuse_stop(epochs)
            self._worker.stop_job(timeout)

    def _refuse_stop(self, epochs: Epochs) -> None:
        if objection := epochs.objection_to_stop():
            self._worker._refusal.withdraw()
            if not (self._worker.stopped or epochs.is_behind()):
                raise InvalidArgument(objection)

    def _turns(self, epochs: Epochs, count: int, timeout: float | None) -> Turns:
        def stage(action: Callable[..., None], *arguments: Any) -> Iterator[Unavailable]:
            while True:
                try:
                    with self._records.within(timeout):
                        return action(*arguments)
                except Unavailable as error:
                    yield error

        try:
            yield from stage(self._enter_epochs, epochs, count)
            while epochs.epoch < count and not (epochs.is_ended or epochs.has_heard_end):
                if not self._worker.stopped:  # Otherwise it only hears how the others have ended.
                    if objection := epochs.objection_to_stop():
                        self._worker._refusal.refuse_exit(objection)
                    yield epochs.epoch
                    yield from stage(self._propose, epochs)
                yield from stage(self._end_epoch, epochs)
        finally:
            if self._meeting.epochs is epochs:
                self._leave_epochs(epochs)

    def _enter_epochs(self, epochs: Epochs, count: int) -> None:
        self._leave_loop()
        if self._progress.has_own_batches:
            self._meeting.await_others(Stage.READY)
        epochs.begin(count)
        self._endings.pop(epochs.name, None)
        if self._meeting.place.origin == f"end of epochs {epochs.name}":  # It is a second try.
            self._worker._refusal.withdraw()
        if epochs.epoch < count and not epochs.is_ended:
            self._progress.gap().close(self._records)
        self._progress.is_replay = epochs.is_of_earlier_release
        self._meeting.epochs = epochs
        self._begin_epoch(epochs)
        epochs.attendance.enter()

    def _begin_epoch(self, epochs: Epochs) -> None:
        finished = epochs.epoch
        self._progress.count_from(Place(f"epochs {epochs.name}", finished), self._meeting.resting)
        if finished:
            self._first_states.pop(epochs.name, None)
            what = f"the end of epoch {finished - 1} of '{epochs.name}'"
            self._rollbacks.note_finished(what, lambda: epochs.finished() >= finished)

    def _leave_loop(self) -> None:
        self._close_loop()
        self._progress.leave_loop()
        self._rollbacks.follow()

    def _propose(self, epochs: Epochs) -> None:
        if self._meeting.epochs is not epochs:
            raise InvalidArgument(
                "another epochs() has begun within this one. Make one loop of the two, or let the "
                "outer one be a plain `for` that gives each epochs() a name of its own"
            )
        self._leave_loop()
        self._refuse_stop(epochs)
        epochs.propose_for_end()

    def _end_epoch(self, epochs: Epochs) -> None:
        meeting, mirror = self._meeting, self._progress.mirror
        meeting.place = Place(meeting.place.origin, epochs.epoch + 1)
        if not epochs.is_behind():
            meeting.await_others(Stage.BUSY)
        if self._worker.stopped and not epochs.is_behind():
            epochs.hear_end()  # The epoch may be cut short, so a restart goes on in it.
        else:
            epochs.finish()
        if self._is_outdated() and not mirror.changes():
            mirror.show_newest()
        if epochs.has_heard_end:
            return
        epochs.begin_next()
        self._rollbacks.require_none(f"the end of an epoch of '{epochs.name}'")
        self._begin_epoch(epochs)

    def _is_outdated(self) -> bool:
        records, pin = self._records, self._progress.mirror.pin
        if pin is None or pin.version < records.stepped_at():
            return True
        return bool(records.get(LAST_EDIT) != records.get(LAST_EDIT, pin))

    def _leave_epochs(self, epochs: Epochs) -> None:
        self._meeting.epochs, self._worker._skips_finished_passes = None, False
        with suppress(Error):  # The worker may have closed, or be another process's.
            has_looped = self._meeting.place.loops > 0 or self._meeting.place.epoch > epochs.epoch
            stage = Stage.BUSY if self._progress.is_open else Stage.READY
            self._progress.count_from(Place(f"end of epochs {epochs.name}"), stage)
            if has_looped:
                self._endings[epochs.name] = epochs.ending()
            elif objection := epochs.objection_to_stop():
                self._worker._refusal.refuse_all(None if self._worker.stopped else objection)
