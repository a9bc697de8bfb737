"""The blocks in which a script changes the weights."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument
from paceline.torch.model.mirror import Mirror
from paceline.torch.state import upgrade
from paceline.torch.state.edits import NamedEdit, pin_of
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.meeting import Meeting, Stage
from paceline.torch.state.progress import Progress
from paceline.torch.state.records import LAST_EDIT, Records
from paceline.torch.state.repeatable import RepeatableEdit
from paceline.torch.state.rollbacks import Rollbacks
from paceline.torch.state.start import Start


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
    ) -> None:
        self._records, self._mirror, self._meeting = records, mirror, meeting
        self._rollbacks, self._progress, self._start = rollbacks, progress, start
        self._made: set[str] = set()
        self._heard: int | None = (
            None  # The mark of an edit that this worker's reads are sure to hold.
        )

    @contextmanager
    def named(
        self, name: str, epochs: Epochs | None, before_change: Callable[[], None]
    ) -> Iterator[bool]:
        """Yields whether the weights have the edit already."""
        edit = NamedEdit(self._records, self._mirror, name, self._progress.gap())
        self._mirror.require_unchanged()
        self._progress.leave_loop()
        self._rollbacks.follow()
        self._refuse_second_use(name, edit)
        with self._records.within(None), ExitStack() as stack:
            is_made = edit.is_made()
            own = {} if epochs is None else epochs.changes()
            if not is_made:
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
                edit.commit(lambda: [] if epochs is None else epochs.edit_atoms(name))
            self._made.add(name)
            self._rollbacks.note_record(f"editing({name!r})", edit.record)
            if epochs is not None:
                epochs.pass_edit(name, {} if is_in_weights else own)
            self._pass_edit()

    @contextmanager
    def repeatable(self) -> Iterator[bool]:
        mirror, is_in_loop = self._mirror, self._progress.is_open
        if not is_in_loop:
            self._rollbacks.follow()
        mirror.require_unchanged()
        with mirror.aside():
            mirror.show_newest()
            with self._block():
                yield False
                mirror.require_same_tensors()
                edit = RepeatableEdit(self._records, mirror, lambda: not is_in_loop)
                # A loop goes back with the job, and makes the edit again where it is due.
                if not (edit.write() or is_in_loop):
                    raise self._records.rolled_back("the weights that this edit began from")
            self._hear_of_edits()
        if not is_in_loop:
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
        label = None if epochs is None else epochs.label
        upgrade.refuse_repeated_edit(self._records.observer, label, self._progress.is_replay)
        edit.require_in_time()
        if epochs is not None:
            edit.require(not epochs.is_behind(), f"have finished epoch '{label}'")
            epochs.propose_for_edit()
        self._meeting.await_others(Stage.AT_EDIT)
        edit.require_in_time()

    def _pass_edit(self) -> None:
        """The next edit waits until every worker has the result of this one."""
        place = self._meeting.place
        self._meeting.go_to(place._replace(edits=place.edits + 1), self._meeting.resting)

    def _refuse_second_use(self, name: str, edit: NamedEdit) -> None:
        if name in self._made or edit.was_made_elsewhere():
            raise InvalidArgument(
                f"editing({name!r}) has been made at another place or on another day, so the job "
                "would discard this one. Give each edit a name of its own, as in "
                f"editing(f'{name} {{epoch}}')"
            )
