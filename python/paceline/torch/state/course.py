"""A script's course through its start, loops, edits and epochs. It joins the parts of each."""

import weakref
from collections.abc import Callable, Iterator, MutableMapping
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from torch import nn

import paceline
from paceline import _convert
from paceline._conditions import declaring_since
from paceline._errors import Error, InvalidArgument
from paceline.torch.model.layout import Layout
from paceline.torch.model.mirror import Mirror
from paceline.torch.state import upgrade
from paceline.torch.state.editor import Editor
from paceline.torch.state.epoch_loop import EpochLoops
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.meeting import Meeting, Place, Stage
from paceline.torch.state.progress import Data, Progress
from paceline.torch.state.rank import Seat, rank_of
from paceline.torch.state.records import START, Records
from paceline.torch.state.rollbacks import Rollbacks
from paceline.torch.state.script_state import Rates, ScriptState
from paceline.torch.state.start import Start

_optimizers_made: "weakref.WeakKeyDictionary[paceline.Worker, int]" = weakref.WeakKeyDictionary()


class _Earlier(NamedTuple):
    mirror: "weakref.ref[Mirror]"  # It lasts as long as its model is connected.
    job: str
    loaded: str


_latest: "weakref.WeakKeyDictionary[nn.Module, _Earlier]" = weakref.WeakKeyDictionary()


class Course:
    """`close_loop` ends a loop that the script has left by a break."""

    def __init__(
        self,
        worker: paceline.Worker,
        observer: paceline.Observer,
        layout: Layout,
        rates: Rates,
        close_loop: Callable[[], None],
    ) -> None:
        self._worker, self._layout = worker, layout
        self._rates, self._close_loop = rates, close_loop
        upgrade.refuse_live_rest(observer)
        self.records = Records(worker, observer)
        self.rollbacks = Rollbacks(self.records)
        self._meeting = Meeting(self.records)
        self._is_start_fixed = False  # The job is known to have a step.

    def start(
        self,
        declare: Callable[[], None],
        connect: Callable[[], Mirror],
        rank: int | None,
        name: str,
    ) -> Mirror:
        records, worker, meeting = self.records, self._worker, self._meeting
        self._rank = rank = rank_of(rank)
        if rank is not None:
            worker._set_rank(rank)
        declare = partial(self._declare, declare)
        self._start = Start(records, self._layout, declare, rank, name, self._loaded())
        self._seat = Seat(records, rank)
        self._seat.keep()
        made = _optimizers_made.get(worker, 0)
        try:
            meeting.go_to(Place(f"optimizer {made}"), Stage.BUSY)
            with records.within(None):
                self._start.run()
                self._mirror = mirror = connect()
        except BaseException:
            with suppress(Error):
                meeting.leave()
                self._seat.leave()
            raise
        _optimizers_made[worker] = made + 1
        _latest[mirror.model] = _Earlier(weakref.ref(mirror), worker.job, self._start.own.loaded)
        meeting.announce(Stage.READY)
        self.rollbacks.note_record("its start", START)
        self._progress = Progress(records, mirror, meeting, self.rollbacks)
        self.epoch_loops = EpochLoops(self._progress, self._close_loop)
        self.editor = Editor(self._progress, self._start, self.epoch_loops.before_change)
        return mirror

    def declare_again(self, declare: Callable[[], None]) -> None:
        self.rollbacks.follow()
        self._declare(declare)

    def _declare(self, declare: Callable[[], None]) -> None:
        """A table that a rollback has removed must not come back with this process's weights."""
        with self.records.within(None), declaring_since(self._worker, self.records.since):
            declare()

    def _loaded(self) -> str:
        """A model that comes from this job's last optimizer has had its later loads written."""
        earlier = _latest.get(self._layout.model)
        mirror = earlier and earlier.mirror()
        if not (earlier and mirror) or mirror.is_released or earlier.job != self._worker.job:
            return self._layout.loaded
        mirror.require_unchanged()
        return earlier.loaded

    @property
    def _epochs(self) -> Epochs | None:
        return self._meeting.epochs

    @property
    def is_in_epoch(self) -> bool:
        return self._epochs is not None

    @property
    def epoch(self) -> str | None:
        return None if self._epochs is None else self._epochs.label

    def begin_loop(self, data: Data, timeout: float | None) -> None:
        if self._mirror.is_editing:
            raise InvalidArgument("a loop cannot begin within editing(): end that block first")
        self._mirror.begin_loop()
        with self.records.within(timeout):
            if is_new := not self._progress.is_taken_up(data):
                self._progress.leave_loop()
            self.rollbacks.follow()
            self._seat.keep()
            if is_new and self._epochs is not None:
                self._begin_loop_in(self._epochs, is_own=data.name is None)
            if is_new:
                self._progress.begin_loop(data)

    def _begin_loop_in(self, epochs: Epochs, is_own: bool) -> None:
        epochs.admit_loop(is_own)
        self._mirror.freshen()
        if epochs.objection_to_stop():
            self._worker._refusal.withdraw()
        epochs.begin_loop(self._mirror.pin or self.records.snapshot(), is_own)

    def begin_step(self) -> None:
        """The step is open, so it is dropped if the start is withdrawn after this."""
        self.rollbacks.follow()
        ticket = self._mirror.ticket
        if ticket is not None and ticket._fate() == "dropped":  # It may have been taken for dead.
            self._is_start_fixed = False
            self._seat.keep()
        if not (self._is_start_fixed and self._progress.steps):
            self._is_start_fixed = self._is_start_fixed or self.records.has_step()
            self._start.require_own()
        if self._epochs is not None and self._progress.steps == 0:
            self._epochs.before_steps()
        if self._progress.steps == 1:
            self._require_state_unchanged()
        self._progress.steps += 1

    def _require_state_unchanged(self) -> None:
        if self._epochs is not None and self._progress.is_resumable:
            self._epochs.require_as_at_loop()

    def note_gradient(self) -> None:
        if self._epochs is not None:
            self._epochs.require_same_rates()

    def note_loop_closed(self) -> None:
        if self._epochs is not None:
            self._epochs.note_loop_closed()

    def await_others_batches(self, timeout: float | None) -> None:
        """Once this worker's have run out."""
        with self.records.within(timeout):
            self._progress.await_others_batches()

    def end_loop(self, timeout: float | None = None) -> None:
        """The batches have run out. A loop that is left early does not call this."""
        with self.records.within(timeout):
            self._require_state_unchanged()
            self._progress.end_loop()
            self.keep_up()
        self._meeting.announce(self._meeting.resting)

    def keep_up(self) -> None:
        """A worker that was left behind gets the job's state, before its script judges by it."""
        if self._epochs is not None and not self._progress.is_open and self._epochs.is_behind():
            self._epochs.load()

    def epochs(
        self,
        name: str,
        count: int,
        state: MutableMapping[str, Any] | None,
        workers: int,
        own_loops: int | None,
        timeout: float | None,
    ) -> Iterator[int]:
        _convert.text("the name of epochs()", name)
        _convert.count("count", count)
        if own_loops is not None:
            own_loops = _convert.count("own_loops", own_loops)
        kept = ScriptState({} if state is None else state, self._rates, self._mirror.model)
        epochs = Epochs(self.records, name, kept, self._rank, workers, own_loops)
        return self.epoch_loops.begin(epochs, count, timeout)
