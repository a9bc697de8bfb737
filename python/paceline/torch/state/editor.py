"""The blocks in which a script changes the weights."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument
from paceline.torch.model.mirror import Mirror
from paceline.torch.state import upgrade
from paceline.torch.state.edit_place import EditPlace
from paceline.torch.state.edits import Gap, NamedEdit, pin_of
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.meeting import Meeting
from paceline.torch.state.place import Stage
from paceline.torch.state.progress import Data, Progress
from paceline.torch.state.records import LAST_EDIT, Records
from paceline.torch.state.repeatable import RepeatableEdit
from paceline.torch.state.rollbacks import Rollbacks
from paceline.torch.state.sequels import Sequels
from paceline.torch.state.start import Start

_REPEATABLE = "editing(repeatable=True)"


class Editor:
    """Whether a block ends well or not, the model then has the job's weights."""

    def __init__(
        self,
        records: Records,
        mirror: Mirror,
        meeting: Meeting,
        rollbacks: Rollbacks,
        progress: Progress,
        start: Start,
        owner: str,
    ) -> None:
        self._records, self._mirror, self._meeting = records, mirror, meeting
        self._rollbacks, self._progress, self._start = rollbacks, progress, start
        self._made: set[str] = set()
        self.sequels = Sequels(records, owner)
        self._unended: Data | None = None  # The latest loop, unless it ran out before any stop.
        self._named: str | None = None  # The latest named edit since then.
        self._repeated = 0  # The repeatable edits since both.
        self._heard: int | None = (
            None  # The mark of an edit that this worker's reads are sure to hold.
        )

    def count_from(self, loop: Data | None) -> None:
        """As that loop begins, or with None as an epoch begins or the epochs end."""
        self._unended, self._named, self._repeated = loop, None, 0
        self.sequels.note_loop(loop)

    def before_training(self) -> None:
        if self._unended is not None and self._progress.epoch is None:
            self.sequels.before_training(self._unended)

    def end_loop(self) -> None:
        if (loop := self._unended) is not None and self._progress.epoch is None:
            self.sequels.end()
            if loop.is_over_files:
                self.sequels.reruns.note_end_of_files(loop)
        if not self._records.worker.stopped:
            self._unended = None

    @contextmanager
    def named(
        self, name: str, epochs: Epochs | None, before_change: Callable[[], None]
    ) -> Iterator[bool]:
        """Yields whether the weights have the edit already."""
        self._mirror.require_unchanged()
        self._progress.leave_loop()
        self._rollbacks.follow()
        self._progress.require_passes_saved()
        if epochs is not None and (found := self._records.get(f"edit {name}")):
            epochs.skip_loops(self._progress.skip_retries(found))
        edit = NamedEdit(self._records, self._mirror, name, self._progress.gap())
        self._refuse_second_use(name, edit)
        with self._records.within(None), ExitStack() as stack:
            is_made = edit.is_made()
            own = {} if epochs is None else epochs.changes()
            if is_made:
                self.sequels.reruns.require_in_time(edit.record, _used_before(name))
            else:
                self.sequels.before_new_edit()
                self._meet_for(edit, epochs)
            # No sooner: a rank that is parked before it waits for the others is not called back.
            stack.enter_context(self._records.worker.paused())
            self._start.require_own()
            is_in_weights = edit.pin()
            self._meeting.announce(Stage.READY)
            if not (is_made or is_in_weights):
                self._meeting.await_others(Stage.READY)  # Then all have pinned.
                gate = self._progress.edit_under_way
                if self._progress.has_own_batches and gate.take():
                    stack.callback(gate.release)
            if epochs is not None:
                epochs.enter_edit(name, is_in_weights)
            with self._block():
                yield is_in_weights
                self._mirror.require_same_tensors()
                before_change()
                retries = self._progress.retries()
                edit.commit(lambda: [] if epochs is None else epochs.edit_atoms(name), retries)
            if is_in_weights:
                edit.note_place()
            self._made.add(name)
            self._named, self._repeated = name, 0
            if not self._progress.gap().is_unique:
                objection = _used_before(name) if is_in_weights else None
                self.sequels.note_edit(edit.record, objection)
                self.sequels.reruns.note_edit(edit.record, objection)
            self._rollbacks.note_record(f"editing({name!r})", edit.record)
            if epochs is not None:
                epochs.pass_edit(name, {} if is_in_weights else own)
            self._pass_edit()

    @contextmanager
    def repeatable(self) -> Iterator[bool]:
        """Yields whether the job has gone on from the edit, which is then discarded."""
        mirror, records, is_in_batch = self._mirror, self._records, self._mirror.has_open_step
        timeout = mirror.timeout if is_in_batch else None
        with records.within(timeout), mirror.within(timeout):
            yield from self._in_batch() if is_in_batch else self._between_loops()

    def _in_batch(self) -> Iterator[bool]:
        mirror = self._mirror
        mirror.require_unchanged()
        with mirror.aside():
            mirror.show_newest()
            with self._block():
                yield False
                mirror.require_same_tensors()
                # A loop goes back with the job, and makes the edit again where it is due.
                RepeatableEdit(self._records, mirror, is_alone=lambda: False).write()
            self._hear_of_edits()

    def _between_loops(self) -> Iterator[bool]:
        mirror, records, gap = self._mirror, self._records, self._progress.gap()
        self._rollbacks.follow()
        mirror.require_unchanged()
        place = EditPlace(records, self.sequels, gap, self._named, self._repeated)
        # A loop that was left or stopped may yet go on, and then this was not its end.
        has_place = not (self._progress.is_open or self._is_cut_short())
        is_after_pass = gap.is_unique and not gap.former and self._progress.epoch is None
        with mirror.aside():
            is_done = has_place and place.pin(mirror)
            if not has_place:
                mirror.show_newest()
            with self._block():
                yield is_done
                mirror.require_same_tensors()
                is_lost = is_done and is_after_pass and bool(mirror.changes())
                if not is_done:
                    edit = RepeatableEdit(records, mirror, lambda: not place.is_made())
                    if not edit.write():
                        raise records.rolled_back("the weights that this edit began from")
                    place.note(pin_of(mirror), edit.has_written, has_place)
                    if has_place or edit.has_written:
                        writes = place.writes()
                        self._rollbacks.note_finished(_REPEATABLE, lambda: place.writes() >= writes)
            self._hear_of_edits()
        if has_place:
            self._repeated += 1
            if gap.former:
                is_in_doubt = is_done and bool(records.get_each([gap.record, gap.former_record]))
                self.sequels.note_edit_after_epochs(place.record, is_in_doubt)
            elif self._progress.epoch is None:
                objection = _passed_over(gap) if is_done else None
                self.sequels.note_edit(place.record, objection, is_daily=not gap.is_unique)
            if is_after_pass:
                objection = _after_ended_launch(gap) if is_lost else None
                self.sequels.reruns.note_edit_after_pass(place.record, objection)
        if not self._progress.is_open:
            self._pass_edit()

    @contextmanager
    def _block(self) -> Iterator[None]:
        with self._mirror.editing():
            try:
                yield
            finally:
                self._mirror.show_newest(discard=True)

    def _hear_of_edits(self) -> None:
        """A step reads nothing older than its worker's last command, but a pin is no command."""
        records = self._records
        if (mark := records.get(LAST_EDIT, pin_of(self._mirror))) != self._heard:
            assign_if(records.worker, [], Condition(records.since), records.timeout)
            self._heard = mark

    def _meet_for(self, edit: NamedEdit, epochs: Epochs | None) -> None:
        self._require_whole_loop(edit)
        label = None if epochs is None else epochs.label
        upgrade.refuse_repeated_edit(self._records.observer, label, self._progress.is_replay)
        edit.require_in_time()
        if epochs is not None:
            edit.require(not epochs.is_behind(), f"have finished epoch '{label}'")
            epochs.propose_for_edit()
        self._meeting.announce(Stage.AT_EDIT)
        self._meeting.await_those_behind(edit.is_made)
        self._meeting.await_others(Stage.AT_EDIT)
        edit.require_in_time()

    def _require_whole_loop(self, edit: NamedEdit) -> None:
        if self._is_cut_short() and not edit.is_made():
            raise InvalidArgument(
                "the job has not taken this edit, since stop_job() came before the end of the last "
                "loop. Write `if worker.stopped: break` before it, and a restart trains the rest "
                "and then makes the edit. To do without the rest, name the stop and call "
                "worker.clear_stop() first"
            )

    def _is_cut_short(self) -> bool:
        if (loop := self._unended) is None or not self._records.worker.stopped:
            return False
        # Another worker may have seen the pass end, and only then stopped the job.
        return not self.is_finished(loop)

    def is_finished(self, loop: Data) -> bool:
        can_finish = loop.name is not None and not loop.is_over_files
        return can_finish and self._records.get(f"pass {loop.name}") is not None

    def _pass_edit(self) -> None:
        """The next edit waits until every worker has the result of this one."""
        place = self._meeting.place
        self._meeting.go_to(place._replace(edits=place.edits + 1), self._meeting.resting)

    def _refuse_second_use(self, name: str, edit: NamedEdit) -> None:
        if name in self._made or edit.was_made_elsewhere():
            raise InvalidArgument(_used_before(name))


def _used_before(name: str) -> str:
    return (
        f"editing({name!r}) has been made at another place or on another day, so the job would "
        f"discard this one. Give each edit a name of its own, as in editing(f'{name} {{epoch}}'), "
        "or take it out of the script if once was enough"
    )


def _passed_over(gap: Gap) -> str:
    return _discarded(gap, "went on with another loop")


def _after_ended_launch(gap: Gap) -> str:
    return _discarded(gap, "has ended, so this may be another day")


def _discarded(gap: Gap, why: str) -> str:
    advice = (
        f"If the edit is due again, leave out the finished {gap.name}. If not, take the edit out"
        if gap.is_unique
        else "Run this script again to make it, or name it"
    )
    return (
        f"the job has discarded this script's {_REPEATABLE} as a restart's, but the script that "
        f"made an edit at that place {why}. {advice}"
    )
