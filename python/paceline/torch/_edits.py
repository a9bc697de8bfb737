"""Changes that a script makes to the weights itself."""

import copy
import os
import sys
import traceback
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from typing import Any

from torch import nn

import paceline
from paceline import _held, _unsaved
from paceline._errors import InvalidArgument
from paceline.torch import _preemption
from paceline.torch._author import Author
from paceline.torch._changes import Changes, checksum, checksum_of_state
from paceline.torch._edit_log import EditLog
from paceline.torch._epochs import Epochs
from paceline.torch._first_weights import script
from paceline.torch._intercept import unintercepted
from paceline.torch._inventory import outline, tensors_of
from paceline.torch._mirror import Mirror
from paceline.torch._overwriter import Origin, Overwriter
from paceline.torch._row_gradients import Part
from paceline.torch._stand_in import StandIn

_LIBRARIES = ("contextlib", "paceline", "torch")
# A step compares what it trains. The whole model is compared after 1, 2, 4... steps, up to this.
_STEPS_BETWEEN_AUDITS = 256


class Edits:
    """Writes them to the job where that is clearly meant, and refuses them otherwise.

    A write discards what all workers have learnt, and a restarted worker runs its script's start
    again. So it is meant only before the job has trained, or in load_state_dict() by a worker that
    has trained, or in editing().
    """

    def __init__(
        self,
        mirror: Mirror,
        worker: paceline.Worker,
        rank: int | None,
        job_had_trained: bool,
        doubt: str | None,
    ) -> None:
        self._mirror, self.worker = mirror, worker
        self._doubt = doubt  # Of whose starting weights are meant, until the script shows it.
        self._author = Author(mirror, worker, rank)
        self._overwriter = Overwriter(mirror, worker, rank, job_had_trained)
        with mirror.unnoticed():
            self._outline, self._steps = outline(mirror.model), 0
        self._tensors = tensors_of(mirror.model)
        self._writes = 0  # To the parameters that are not trained, as of the last step.
        self._has_refused = False
        self._loop: object = None
        self._epochs: Epochs | None = None
        self._editing: Origin | None = None
        self._loading: nn.Module | None = None  # The module whose load_state_dict() was called.
        self._loaded: Origin | None = None  # Of a load that is yet to be written.
        self._used_at = -1  # The mirror's, before the load that is under way.
        self._is_own_load = False
        self._is_lone_load = False  # Nothing else had changed the model in this pause.
        self._loads_in_pause: list[tuple[nn.Module, set[str]]] = []
        self._is_in_run = False  # It has looped in an epoch, though perhaps with no batch left.
        # Without a step, buffers are saved only if the script has asked for the job's model or
        # looped. Its changes before a loop are not, since it may have been restarted.
        self._has_jobs_state = False
        self._of_start = Changes(mirror)
        # What was changed before the batch in hand, if a restart would get that batch again.
        self._before_batch: Changes | None = None
        self._batchs_ticket: paceline.Ticket | None = None
        self._of_batch = Changes(mirror)  # Of such a batch, amid which a loop was left.
        if mirror.buffers.all or mirror.entries.all:
            mirror.add_hook(mirror.model.register_forward_hook, lambda *_: self._save_buffers())
        for module in mirror.model.modules():
            mirror.add_hook(module.register_load_state_dict_pre_hook, self._before_load)
            mirror.add_hook(module.register_load_state_dict_post_hook, self._after_load)
        _unsaved.watch(self)

    @contextmanager
    def editing(self, is_repeatable: bool) -> Iterator[None]:
        if self._editing:
            yield
            return
        if self._epochs and not self._overwriter.in_loop:
            self._epochs.meeting.await_loops()
        mirror, used_at = self._mirror, self._mirror.used_at
        with mirror.unnoticed():
            edits = EditLog.read(mirror.observer).ids
            mirror.show_newest()
            of_step = Changes(mirror) if mirror.step is None else Changes.of_state(mirror).copy()
            origin = Origin(_line_of_script(), self._since(), edits, mirror.min_clock)
            origin = self._editing = origin._replace(is_repeatable=is_repeatable, used_at=used_at)
            try:
                with self._refusing_changed_copies():
                    yield
            finally:
                loaded, self._editing, self._loaded = self._loaded, None, None
            if not is_repeatable:
                self._hold_write(origin.line)
            if loaded:
                origin = origin._replace(loaded=loaded.loaded, site=loaded.site)
            self._overwrite(origin, of_step)
        if not self._overwriter.in_loop:
            self.watch_for_use()

    @contextmanager
    def frozen(self, timeout: float | None, averaged: bool) -> Iterator[None]:
        """Weights that are loaded for validation, and then put back, never reach the job."""
        self._loads_in_pause = self._loads_in_pause if self._mirror.is_frozen else []
        with self._mirror.frozen(timeout), self._mirror.averaged(averaged, timeout):
            self.watch_for_use(timeout)
            yield
            if not self._editing:
                has_loaded = bool(self._loads_in_pause)
                self._load_over_newest()
                self._write_loaded()
                if has_loaded:
                    self._end_load()
        if averaged:
            self.watch_for_use(timeout)

    def watch_for_use(self, timeout: float | None = None) -> None:
        """The model has a new version, and the script may never use it."""
        with self._mirror.unnoticed():
            self._mirror.update_views()
        self._overwriter.early_loads.watch(timeout)

    @contextmanager
    def looping(self) -> Iterator[None]:
        self._overwriter.in_loop = True
        loop = self._loop = object()
        try:
            yield
        finally:
            self._overwriter.in_loop &= self._loop is not loop

    def note_refusal(self) -> None:
        """The script has been told that its model no longer fits the job."""
        self._has_refused = True

    def set_epoch(self, epoch: str | None, among: Epochs | None) -> None:
        self._overwriter.epoch, self._epochs = epoch, among

    def refresh(self, timeout: float | None) -> None:
        self._mirror.refresh(timeout)
        self.watch_for_use(timeout)
        self._doubt = self._before_batch = None
        self._has_jobs_state, self._of_start = True, Changes(self._mirror)

    def before_epochs(self) -> None:
        if self._mirror.ticket is None:
            self._of_start = Changes.of_state(self._mirror).copy()

    def before_loop(self) -> None:
        if self._doubt:
            raise InvalidArgument(self._doubt)
        self._write_if_new()
        self.before_epochs()
        self._audit()
        if self._epochs:
            self._epochs.begin_loop()
        self._overwriter.begin_loop()
        self._author.begin_loop()
        self._steps = 0

    def after_rollback(self, timeout: float | None) -> None:
        self._mirror.refresh(timeout)  # Steps read only what is being trained.
        self._author.begin_loop()  # The restored values are no sign of another author.

    def before_step(self) -> None:
        self._before_batch = None
        self._author.begin_step()
        self._refuse(moving_only=True)

    def before_batch(self, step: paceline.Step, comes_after_restart: bool) -> None:
        mirror = self._mirror
        entries = self._author.before_batch(step) if mirror.entries.all else {}
        if comes_after_restart and (mirror.buffers.all or mirror.entries.all):
            buffers = mirror.buffers.changed(mirror.buffers.all)
            self._batchs_ticket = step._ticket
            self._before_batch = Changes(mirror, buffers=buffers, entries=entries).copy()

    def before_push(self, step: paceline.Step) -> list[Part]:
        """What the step must push besides gradients and means. note_push() follows if it does."""
        self._steps, self._of_start = self._steps + 1, Changes(self._mirror)
        self._of_batch = Changes(self._mirror)
        is_due = self._steps.bit_count() == 1 or self._steps % _STEPS_BETWEEN_AUDITS == 0
        writes = self._mirror.parameters.writes_to_untrained()
        if is_due:
            self._audit()
        else:
            self._refuse(moving_only=writes == self._writes)
        self._writes = writes
        self._overwriter.note_step(step)
        return self._author.parts(step, thorough=is_due)

    def note_push(self, ticket: paceline.Ticket) -> None:
        self._author.note_push(ticket)

    def note_trial(self, ticket: paceline.Ticket) -> None:
        self._overwriter.redone.note_step(ticket)

    @property
    def has_stepped_in_loop(self) -> bool:
        return self._steps > 0

    def after_loop(self, finished: bool, has_finished_pass: bool, timeout: float | None) -> None:
        self._is_in_run |= self._overwriter.epoch is not None
        self._overwriter.end_loop(self._steps > 0, has_finished_pass, timeout)
        self._has_jobs_state = True
        self._save_buffers(timeout, thorough=True, may_be_stopping=not finished)
        self._audit()
        if finished:
            self._overwriter.note_end_of_data()

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        """The worker is leaving, or the job is about to be saved."""
        mirror = self._mirror
        is_in_block = mirror.is_frozen or self._editing
        if mirror.released or (is_leaving and (self._has_refused or is_in_block)):
            return
        if is_in_block:
            is_deferred = self._editing or self._loaded
            if self._edited() or (is_deferred and Changes.of_state(mirror)):
                self._has_refused = True
                raise InvalidArgument(
                    "the model was changed in this block, and the job gets that only when the "
                    "block ends. Export or checkpoint the job after it"
                )
        else:
            self._write_if_new()
            self._require_same(self._tensors, tensors_of(mirror.model))
        if mirror.step is None and (mirror.ticket is not None or self._has_jobs_state):
            is_stopping = sys.exc_info()[1] is not None or _preemption.has_happened()
            self._save(timeout, True, not self._overwriter.in_loop, may_be_stopping=is_stopping)
        elif mirror.step is None and not is_in_block:
            self._start_with_buffers()
        self._refuse(moving_only=False)
        for weight in mirror.stand_ins if is_leaving else ():
            weight.shared.handed_out.update()  # The job may be gone when they are used.

    @contextmanager
    def _refusing_changed_copies(self) -> Iterator[None]:
        """In PyTorch they would be the weights themselves."""
        with ExitStack() as stack:
            watches = [
                (weight, stack.enter_context(weight.shared.handed_out.watching_copies()))
                for weight in self._mirror.stand_ins
                if weight.row_count is None
            ]
            yield
            for weight, is_changed in watches:
                if not weight.tables.held and is_changed():
                    raise InvalidArgument(
                        f"{weight} were changed in a state_dict(), which holds only a copy of a "
                        "collection. Give that to load_state_dict() in the same block"
                    )

    def _since(self) -> int:
        """The model has the restored weights after a rollback, but the script is in its epoch."""
        since = self._mirror.since
        return since if self._epochs is None else min(since, self._epochs.since)

    def _hold_write(self, line: str) -> None:
        if self._epochs and not self._overwriter.in_loop:
            self._epochs.meeting.hold_write(line, self._since())

    def _write_if_new(self) -> None:
        if self._mirror.ticket is None and self._edited():
            self._warm_start(Changes.of_all(self._mirror), Origin(script(), self._mirror.since))

    def _start_with_buffers(self) -> None:
        changes = Changes.of_state(self._mirror)
        changes.leave_out(self._of_start)
        if changes and not self._warm_start(changes, Origin("", self._mirror.since)):
            self._has_refused = True
            raise InvalidArgument(
                f"{[*changes.buffers, *changes.entries]} were changed by a script that has trained "
                "nothing, which the servers do not see. To overwrite the job's, make the change "
                "in `with optimizer.editing():`. optimizer.refresh() discards it"
            )

    def _save_buffers(
        self, timeout: float | None = None, thorough: bool = False, may_be_stopping: bool = False
    ) -> None:
        """What no step has pushed, as after an overflow or update_bn()."""
        mirror = self._mirror
        if mirror.step is None and mirror.ticket and not (mirror.is_frozen or self._editing):
            self._save(timeout, thorough, may_raise=False, may_be_stopping=may_be_stopping)

    def _save(
        self, timeout: float | None, thorough: bool, may_raise: bool, may_be_stopping: bool
    ) -> None:
        """A script that stops amid a batch leaves it to its restart. One that goes on keeps it."""
        mirror = self._mirror
        entries = self._author.unpushed(thorough, timeout)
        buffers = mirror.buffers.changed(mirror.buffers.all)
        changes = Changes(mirror, buffers=buffers, entries=entries)
        before_batch, self._before_batch = self._before_batch, None
        was_pushed = self._batchs_ticket is not None and self._batchs_ticket._handle
        if may_be_stopping and before_batch is not None and not was_pushed:
            self._of_batch = changes.copy()
            changes.go_back_to(before_batch)
        elif may_be_stopping:
            changes.leave_out(self._of_batch)
        changes.leave_out(self._of_start)
        if changes:
            self._overwriter.save(changes, may_raise, timeout)
            if not mirror.is_frozen:
                mirror.note_write()

    def _audit(self) -> None:
        """Refuses any change to the state_dict() that the job would lose."""
        with unintercepted(), self._mirror.unnoticed():
            now = outline(self._mirror.model)
        self._require_same(self._outline, now)
        self._refuse(moving_only=False)

    def _require_same(self, then: Mapping[str, object], now: Mapping[str, object]) -> None:
        if differing := sorted({name for name, _ in now.items() ^ then.items()}):
            self._has_refused = True
            raise InvalidArgument(
                f"{differing} were added, removed or replaced since the optimizer was made, which "
                "the job does not see. Do that first, or make a new optimizer with strict=False"
            )

    def _refuse(self, moving_only: bool) -> None:
        edited = self._edited(moving_only)
        self._has_refused = bool(edited)
        if not edited:
            return
        parameters = self._mirror.parameters
        if edited[0] in parameters.all and edited[0] not in parameters.trained:
            raise InvalidArgument(
                f"{edited[0]} was changed in this process, which the servers do not see. If "
                "another optimizer trains it, write Optimizer([first, second], model, worker). If "
                "the script moves it in each step, make it a buffer. To overwrite the job's once, "
                "make the change in `with optimizer.editing():`"
            )
        raise InvalidArgument(
            f"{edited[0]} was changed in this process, which the servers do not see. Set "
            "starting weights before making the optimizer. To overwrite the job's, make the "
            "change in `with optimizer.editing():`. optimizer.refresh() discards it"
        )

    def _before_load(self, module: nn.Module, state: Any, prefix: str, *_: object) -> None:
        mirror = self._mirror
        if self._is_own_load or (prefix and module is not mirror.model):
            return
        _held.end(self.worker)
        line, site, editing = _line_of_script(), _site_of_call(), self._editing
        if not (editing or (mirror.is_frozen and self._loads_in_pause)):
            self._used_at = mirror.used_at
        if self._overwriter.has_looped and not (editing and editing.is_repeatable):
            place, used_at = (editing.line, editing.used_at) if editing else (line, self._used_at)
            self._overwriter.early_loads.before_load(
                place, site, self._overwriter.epoch, used_at, module, state
            )
        if mirror.is_frozen and not self._editing:
            self._is_lone_load = not (self._loads_in_pause or Changes.of_all(mirror))
            self._loads_in_pause.append((module, set(state)))
        self._loading, self._doubt = module, None
        # A load writes what differs from the model, which must therefore be the job's newest.
        if self._may_overwrite() and not (mirror.is_frozen or self._editing):
            self._hold_write(line)
            mirror.show_newest()
        mirror.update_if_outdated()
        loaded = checksum_of_state(state)
        self._loaded = Origin(line, self._since(), loaded=loaded, site=site, used_at=self._used_at)

    def _after_load(self, module: nn.Module, *_: object) -> None:
        if module is not self._loading:
            return
        self._loading = None
        if not (self._mirror.is_frozen or self._editing):
            self._write_loaded()
            self._end_load()

    def _end_load(self) -> None:
        """What it has read is no use of the script's."""
        self._mirror.used_at = self._used_at
        self._overwriter.early_loads.watch()

    def _load_over_newest(self) -> None:
        """What equals the pause's version may differ from the job's by now."""
        mirror, loads, self._loads_in_pause = self._mirror, self._loads_in_pause, []
        if not (loads and self._loaded and self._may_overwrite()):
            return
        changes = Changes.of_all(mirror)
        is_put_back = not (self._is_lone_load or changes.parameters or changes.rows)
        if is_put_back or mirror.is_averaged:
            self._loaded = self._loaded if changes else None
            if not changes.rows:
                mirror.forget_rows()
            return
        held = [
            (
                module,
                {key: it for key, it in module.state_dict(keep_vars=True).items() if key in keys},
            )
            for module, keys in loads
        ]
        states = [(module, copy.deepcopy(state)) for module, state in held]
        for _, state in held:
            for weight in state.values():
                if isinstance(weight, StandIn):
                    weight.forget_whole()
        self._hold_write(self._loaded.line)
        mirror.show_newest()
        for module, state in states:
            self._load_unseen(module, state)

    def _load_unseen(self, module: nn.Module, state: Mapping[str, Any]) -> None:
        self._is_own_load = True
        try:
            module.load_state_dict(state, strict=False)
        finally:
            self._is_own_load = False

    def _may_overwrite(self) -> bool:
        return self._mirror.ticket is not None or (self._is_in_run and not self._overwriter.in_loop)

    def _write_loaded(self) -> None:
        origin, self._loaded = self._loaded, None
        if origin is None:
            return
        if self._may_overwrite():
            self._overwrite(origin, Changes(self._mirror))
        elif not self._warm_start(Changes.of_all(self._mirror), origin):
            self._mirror.refresh()
            raise InvalidArgument(
                "the job has trained, and has other weights than these. To resume it, load "
                "nothing, or load before making the optimizer. To take the job back to these "
                "weights, load them in `with optimizer.editing():`"
            )

    def _overwrite(self, origin: Origin, of_step: Changes) -> None:
        changes = Changes.of_all(self._mirror)
        changes.leave_out(of_step)
        self._before_batch = None
        self._overwriter.overwrite(changes, origin)
        self._mirror.forget_rows()
        self._mirror.update_views()

    def _warm_start(self, changes: Changes, origin: Origin) -> bool:
        if changes and not self._overwriter.warm_start(changes, origin):
            return False
        self._mirror.forget_rows()
        with self._mirror.unnoticed():
            self._mirror.update_views()
        return True

    def _edited(self, moving_only: bool = False) -> list[str]:
        tables = [repr(weight) for weight in self._mirror.stand_ins if weight.is_edited()]
        return [*self._mirror.changed_parameters(moving_only), *tables]


def _line_of_script() -> str:
    frame = sys._getframe()
    while frame.f_back and frame.f_globals.get("__name__", "").partition(".")[0] in _LIBRARIES:
        frame = frame.f_back
    return f"{os.path.basename(frame.f_code.co_filename)}:{frame.f_lineno}"


def _site_of_call() -> int:
    return checksum(
        f"{os.path.basename(frame.f_code.co_filename)}:{line}".encode()
        for frame, line in traceback.walk_stack(sys._getframe())
        if frame.f_globals.get("__name__", "").partition(".")[0] not in _LIBRARIES
    )
