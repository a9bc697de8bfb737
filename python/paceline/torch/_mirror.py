"""Keeps a model at one version of its job, tower and rows alike."""

import math
import threading
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial, wraps
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor, nn

import paceline
from paceline._kept import Kept
from paceline._packed import Keys, Packed
from paceline.torch._dense import Buffers, Copies, Parameters
from paceline.torch._entries import Entries
from paceline.torch._forecast import Forecast
from paceline.torch._intercept import (
    Function,
    Hook,
    outside_transforms,
    refuse_tracing,
    unintercepted,
)
from paceline.torch._interrupts import to_the_end
from paceline.torch._inventory import Inventory, unwrap
from paceline.torch._lazy import Outdated
from paceline.torch._link import relink
from paceline.torch._lookups import Lookup, read_rows
from paceline.torch._pin import Pin
from paceline.torch._preview import Preview
from paceline.torch._stand_in import MOST_FOLLOWED_IN_STEPS
from paceline.torch._stored import EDITS, TABLE
from paceline.torch._transfer import Floats

_NO_ROWS = Packed()
_EDITS_KEY = Kept.first_keys([EDITS])


def _in_turn(method: Function) -> Function:
    @wraps(method)
    def call(mirror: "Mirror", *arguments: Any, **options: Any) -> Any:
        with mirror.turn, outside_transforms():
            return method(mirror, *arguments, **options)

    return cast(Function, call)


class Mirror:
    """In a step, all is read through the step. Outside, all is read from one snapshot."""

    def __init__(
        self,
        model: nn.Module,
        inventory: Inventory,
        observer: paceline.Observer,
        follows_calls: bool,
    ) -> None:
        self.model, self.observer = unwrap(model), observer
        # A thread that only looks at a trainer's weights may have to read them. A scorer's calls
        # take turns of their own.
        self.turn: AbstractContextManager[object] = (
            nullcontext() if follows_calls else threading.RLock()
        )
        relink(model, self)
        self.parameters = Parameters(inventory.parameters)
        self.buffers = Buffers(inventory.buffers)
        self.entries = Entries(inventory.entries)
        self.check_version: Callable[[Pin], None] = lambda _: None  # It may refuse one.
        self.rolled_back_at: Callable[[], int] = lambda: 0
        self.since = 0  # The version at which everything was last read afresh.
        self.stand_ins = inventory.stand_ins()
        self.step: paceline.Step | None = None
        self.ticket: paceline.Ticket | None = None  # Of the latest push.
        self.released = False
        self.previews = False  # Whether a step may train on a preview of the parameters.
        self._preview = Preview(self.parameters)
        # Of a step that ended on a preview: where the script had changed it, and to what.
        self._by_hand: dict[str, tuple[Tensor, Tensor]] = {}
        self._outdated = Outdated(
            list(inventory.parameters.values()), self._before_use, self._before_move
        )
        self._forecast = Forecast()
        self._was_called = False  # Since the latest step began.
        self._timeout: float | None = None  # Of the loop's waits.
        self._pin: Pin | None = None
        self._frozen = 0
        self._averaged = False
        self._validated: Pin | None = None  # Kept for state_dict(), until training goes on.
        self.version = -1  # Of the parameters.
        self.used_at = -1  # The newest that the script has used, but for a step's gradient.
        self.min_clock = 0  # They hold every step below it.
        self._edits_row: Floats | None = None  # It changes with each of the job's edits.
        self._hooks: list[Any] = []
        if follows_calls or self.stand_ins:
            before = partial(self.model.register_forward_pre_hook, with_kwargs=True)
            self.add_hook(before, self._before_call)
            after = partial(self.model.register_forward_hook, always_call=True)
            self.add_hook(after, self._after_call)
        if not follows_calls:
            self.add_hook(self.model.register_state_dict_pre_hook, self._return_to_validated)
            for module in self.model.modules():
                if next(module.parameters(recurse=False), None) is not None:
                    self.add_hook(module.register_state_dict_post_hook, self._preview.hide)
        self._keeps_validated = not follows_calls
        stored = observer.tables()
        for weight in self.stand_ins:
            weight.tables.connect(self, stored)
            weight.shared.handed_out.turn = self.turn
        self.refresh()

    @property
    def is_frozen(self) -> bool:
        return self._frozen > 0

    @property
    def is_averaged(self) -> bool:
        return self._averaged

    @property
    def timeout(self) -> float | None:
        return self._timeout

    @property
    def has_validated(self) -> bool:
        return self._validated is not None

    @property
    def _is_in_step(self) -> bool:
        return self._open_step is not None and not self._frozen and not self._is_at_validated

    @property
    def _open_step(self) -> paceline.Step | None:
        """A signal's handler may ask between a push and note_push()."""
        return self.step if self.step is not None and self.step.ticket is None else None

    @property
    def _is_at_validated(self) -> bool:
        return self._pin is not None and self._pin is self._validated

    def trained_tables(self) -> set[str]:
        dense = {name for name, it in self.parameters.trained.items() if it.requires_grad}
        return dense | {
            name for it in self.stand_ins if it.requires_grad for name in it.tables.dims
        }

    def values_at_hand(self) -> Iterator[tuple[str, Tensor, Tensor]]:
        """Tables with their weights, and with what the latest state_dict() got."""
        for name, weight in self.parameters.all.items():
            (as_read,) = self.parameters.as_read([name])
            yield name, weight, self._preview.saved.get(id(weight), as_read)
        for rows in self.stand_ins:
            if rows.shared.whole is not None:
                yield rows.tables.only, rows, rows.shared.whole

    def add_hook(self, register: Callable[[Any], Any], action: Callable[..., object]) -> None:
        self._hooks.append(register(Hook(action)))

    def keep_hooks(self, handles: Iterable[Any]) -> None:
        self._hooks += handles

    @_in_turn
    def begin(self, step: paceline.Step, timeout: float | None) -> None:
        self._move_on()
        self.step, self._timeout = step, timeout
        # The tower then comes with the rows, and the script gets its batch ready meanwhile.
        can_wait = self._outdated and self._was_called and self._forecast
        self._was_called = False
        if not can_wait or self.entries.is_forgotten:
            self._load(step, timeout, moving_only=True, preview=self.previews)

    @_in_turn
    def leave_step(self) -> None:
        """For a step that ends without a push. Its preview must not outlive it."""
        self.step = None
        if self._preview and not self._outdated:
            changed = self._changed(self.parameters, moving_only=True)
            self._by_hand = self.parameters.differences(changed)
            self._outdated.set(self.parameters.tensors(self.parameters.moving))
        self._preview.end()

    @_in_turn
    def note_push(self, ticket: paceline.Ticket) -> None:
        self._move_on()
        self.step, self.ticket = None, ticket
        self._preview.end()
        for weight in self.stand_ins:
            weight.shared.changes += 1
            weight.forget_whole()
        if self.parameters.have_aliases():
            self.update(self._timeout)
        else:
            self._outdated.set(self.parameters.tensors(self.parameters.moving))
        self.update_views(most_weights=MOST_FOLLOWED_IN_STEPS)

    @_in_turn
    def update_views(self, most_weights: float = math.inf) -> None:
        """Slices of a table and arrays over it are read with no call that could be caught."""
        for weight in self.stand_ins:
            if weight.shared.viewed is not None and weight.numel() <= most_weights:
                weight.update_views()

    @_in_turn
    def note_write(self) -> None:
        """A snapshot from before it would undo the write here."""
        self._move_on()
        for weight in self.stand_ins:
            weight.shared.changes += 1
        pin, self._pin = self._pin, None
        if pin is not None:
            pin.release()
        if self._frozen:
            self._repin(kept=True)

    @_in_turn
    def update(self, timeout: float | None = None) -> None:
        """Loads what the job holds after this worker's last step, and keeps changes made here."""
        self._load(self._newest(timeout), timeout)

    @_in_turn
    def update_if_outdated(self) -> None:
        if self._outdated and self._is_in_step:
            self._read_in_step(_NO_ROWS, self.previews)
        elif self._outdated:
            self.update()

    @_in_turn
    def watch_for_use(self) -> None:
        """Otherwise `used_at` misses the use of a parameter that is up to date."""
        to_the_end(self._outdated.watch)

    @_in_turn
    def show_newest(self) -> None:
        """For an edit, which must begin from neither a preview nor a validated version."""
        self.await_push(self._timeout)
        wholes = [(it, it.shared.whole) for it in self.stand_ins if not it.is_edited()]
        if self._frozen:
            self.note_write()
        elif not self._is_in_step:
            self.update()
        elif self._outdated or self._preview:
            assert self.step is not None
            self._load(self.step, self._timeout, moving_only=True)
        for weight, whole in wholes:
            if whole is not None and weight.shared.whole is None:
                weight.read_whole_into(whole)
        self.update_views()

    @_in_turn
    def refresh(self, timeout: float | None = None) -> None:
        """As update, but it discards changes."""
        self._load(self._newest(timeout), timeout, keep_changes=False)

    @_in_turn
    def discard_buffers(self) -> None:
        """The next read replaces what a step has made of them."""
        self.buffers.mark_synced(self.buffers.changed(self.buffers.all))
        if self.entries.all:
            self.entries.forget()

    @_in_turn
    def forget_rows(self) -> None:
        """They follow the job again."""
        for weight in self.stand_ins:
            weight.shared.viewed_as_left = None
            weight.forget_whole()
            weight.tables.held = {}

    def await_push(self, timeout: float | None) -> None:
        if self.ticket is not None and self.ticket._state(peek=True) == "pending":
            self.ticket._settle(timeout)  # The worker must report a drop that nobody redoes.

    @contextmanager
    def unnoticed(self) -> Iterator[None]:
        """What the block reads is no use of the script's."""
        used_at = self.used_at
        try:
            yield
        finally:
            self.used_at = used_at

    @contextmanager
    def frozen(self, timeout: float | None = None) -> Iterator[None]:
        """A trainer's version outlasts the block, so that it saves what it has validated."""
        if not self._frozen:
            self._move_on()
            self._repin(kept=True, timeout=timeout)
        self._frozen += 1
        try:
            yield
        finally:
            self._frozen -= 1
            if not self._keeps_validated:
                self.unpin()
            elif not self._frozen:
                self._validated = self._pin

    @contextmanager
    def averaged(self, wanted: bool, timeout: float | None) -> Iterator[None]:
        """While frozen. The model has that version's moving average, and then its weights again."""
        before = self._averaged
        try:
            self._show(before or wanted, timeout)
            yield
        finally:
            self._show(before, timeout)

    @_in_turn
    def changed_parameters(self, moving_only: bool = False) -> dict[str, Tensor]:
        if self._by_hand:
            self.update_if_outdated()
        return self._changed(self.parameters, moving_only)

    @_in_turn
    def unpin(self) -> None:
        if self._pin is not None and not self._frozen:
            pin, self._pin = self._pin, None
            if pin is not self._validated:
                pin.release()

    @_in_turn
    def release(self) -> None:
        """Leaves the model to another mirror."""
        self._move_on()
        self._outdated.clear()
        self._preview.end()
        for hook in self._hooks:
            hook.remove()
        self.released = True

    def foretold(self, lookup: Lookup, trained: bool) -> list[Tensor] | None:
        return self._forecast.take(lookup, trained)

    @_in_turn
    def rows(self, queries: Packed, to_compute: bool = True) -> paceline.Read:
        if self._is_in_step:
            read = self._read_in_step(queries, self.previews and to_compute)
        else:
            read = self._read_pinned(queries)
        if not (self._is_in_step and to_compute):
            self.used_at = max(self.used_at, read.version)
        return read

    def _read_pinned(self, queries: Packed) -> paceline.Read:
        pin = self._pinned()
        try:
            return pin.read(queries)
        except paceline.SnapshotLost:
            if self._frozen or self._is_at_validated:
                raise
            if not pin.is_in_call:
                return self._repin(kept=False).read(queries)
            if not pin.renew():  # Calls are using the old parameters, perhaps in other threads.
                raise
            return pin.read(queries)

    @_in_turn
    def written_ids(self, tables: Iterable[str]) -> dict[str, Keys]:
        self.follow_once()
        if self._pin is not None:
            return {table: self._pin.keys(table) for table in tables}
        with self.observer._snapshot_of_worker() as snapshot:
            return {table: snapshot.keys(table).view(np.int64) for table in tables}

    @_in_turn
    def follow(self) -> None:
        """Each call of the model gets the newest version, and keeps it until end_call()."""
        if self._is_at_validated:
            self.unpin()
        if self.step is not None or self._frozen:
            return
        if self._pin is not None and self.observer.read({}).version != self.version:
            self.unpin()
        if self._pin is not None:
            self._pin.is_in_call = True
        self._pinned().is_in_call = True
        self.note_use()

    def end_call(self) -> None:
        if self._pin is not None:
            self._pin.is_in_call = False

    @_in_turn
    def follow_once(self) -> None:
        if self.step is None:
            self._pinned()

    def _before_call(self, _: nn.Module, *arguments: object) -> None:
        if self.stand_ins:
            refuse_tracing()
        self._was_called = True
        if self._keeps_validated:  # A scorer has done so.
            self.follow()
        is_readable = not torch._C._are_functorch_transforms_active()
        foretold = self._forecast.begin(arguments) if is_readable else []
        expected = [each for each in foretold if each.weight.is_remote]
        if expected:
            self._forecast.hold(expected, read_rows(expected, self.rows))
        self.update_if_outdated()

    @_in_turn
    def _before_use(self) -> None:
        if self._outdated:
            self.update_if_outdated()
        else:
            to_the_end(self._outdated.clear)
        if not self._is_in_step:
            self.note_use()

    @_in_turn
    def _before_move(self) -> None:
        if self._outdated:
            self.update_if_outdated()
            if not self._is_in_step:
                self.watch_for_use()

    def note_use(self) -> None:
        self.used_at = max(self.used_at, self.version)

    def _after_call(self, *_: object) -> None:
        self._forecast.end()
        if self._keeps_validated:
            self.end_call()

    def _read_in_step(self, rows: Packed, preview: bool) -> paceline.Read:
        assert self.step is not None
        if self._outdated:
            return self._load(
                self.step, self._timeout, moving_only=True, rows=rows, preview=preview
            )
        return self.step.read(rows, preview=preview, timeout=self._timeout)

    def _read_saved(self, step: paceline.Step, tables: Collection[str]) -> paceline.Read:
        return step.read(Packed.dense(tables), timeout=self._timeout)

    @_in_turn
    def _return_to_validated(self, *_: object) -> None:
        if self._validated is not None and self.step is None and not self._is_at_validated:
            self.unpin()
            self._load(self._validated, self._timeout)
            self._pin = self._validated

    def _show(self, averaged: bool, timeout: float | None) -> None:
        if averaged != self._averaged:
            self._averaged = averaged
            pin = self._pinned()
            pin.averaged = averaged
            self._load(pin, timeout)

    def _move_on(self) -> None:
        self.unpin()
        if self._validated is not None:
            pin, self._validated = self._validated, None
            pin.release()

    def _pinned(self) -> Pin:
        if self._pin is not None and self._pin.use():
            return self._pin
        return self._repin(kept=False)

    @_in_turn
    def _repin(self, kept: bool, timeout: float | None = None) -> Pin:
        self.unpin()
        self.await_push(timeout)
        pin = Pin(self.observer, kept, timeout)
        pin.averaged = self._averaged
        try:
            self.check_version(pin)
            self._load(pin, timeout)
        except BaseException:
            pin.release()
            raise
        self._pin = pin
        return pin

    def _newest(self, timeout: float | None) -> "Pin | paceline.Step | paceline.Observer":
        self._move_on()
        if reader := self._pin or self._open_step:
            return reader
        self.await_push(timeout)
        return self.observer

    def _changed(self, copies: Copies, moving_only: bool) -> dict[str, Tensor]:
        names = copies.moving if moving_only else copies.all
        if copies is self.parameters and self._outdated:
            # The step compared those that it trained, and nobody has touched them since.
            names = () if moving_only else [it for it in names if it not in copies.moving]
        with unintercepted():
            return copies.changed(names)

    @_in_turn
    def _load(
        self,
        reader: "Pin | paceline.Step | paceline.Observer",
        timeout: float | None,
        moving_only: bool = False,
        keep_changes: bool = True,
        rows: Packed = _NO_ROWS,
        preview: bool = False,
    ) -> paceline.Read:
        if self.step is None and not self._frozen:
            keep_changes &= self.rolled_back_at() <= self.since
            self.entries.forget_if_dropped()
        if not keep_changes:
            self.forget_rows()
            self.entries.forget()
        wanted: dict[Copies, list[str]] = {}
        copies: Copies
        for copies in (self.parameters, self.buffers):
            names = copies.moving if moving_only else copies.all
            changed = self._changed(copies, moving_only) if keep_changes else {}
            wanted[copies] = [name for name in names if name not in changed]
        # A step leaves out what is not trained, unless the job has been edited.
        watches = moving_only and len(self.parameters.moving) < len(self.parameters.all)
        keys = np.concatenate([_EDITS_KEY[:watches], self.entries.keys()])
        kept = Packed([TABLE], [len(keys)], keys) if len(keys) else _NO_ROWS
        queries = Packed.join([*map(Packed.dense, wanted.values()), kept, rows])
        if isinstance(reader, paceline.Step):
            read = reader.read(queries, preview=preview, timeout=timeout)
        else:
            read = reader.read(queries, timeout=timeout)
        overwrite = isinstance(reader, paceline.Step) and moving_only
        entry_rows = read[TABLE][watches:] if self.entries.all else np.empty(0, np.float32)
        load_entries = self.entries.read(reader, entry_rows, overwrite, timeout=timeout)
        by_hand = self._by_hand if keep_changes else {}

        def show() -> None:
            self._outdated.clear()
            for copies, names in wanted.items():
                copies.load(read, names)
            self.parameters.change(by_hand)
            self._by_hand = {}
            load_entries()
            for weight in self.stand_ins:
                if not weight.is_edited():
                    weight.forget_whole()
            self.version, self.min_clock = read.version, read.min_clock
            self.since = self.since if keep_changes else read.version
            if read.previewed and isinstance(reader, paceline.Step):
                self._preview.begin(partial(self._read_saved, reader))
            else:
                self._preview.end()

        to_the_end(show)
        if watches and (self._edits_row is None or (read[TABLE][0] != self._edits_row).any()):
            self._load_untrained(reader, timeout)
            self._edits_row = read[TABLE][0].copy()
        return read

    def _load_untrained(
        self, reader: "Pin | paceline.Step | paceline.Observer", timeout: float | None
    ) -> None:
        parameters, changed = self.parameters, self._changed(self.parameters, moving_only=False)
        names = [it for it in parameters.all if it not in parameters.moving and it not in changed]
        read = reader.read(Packed.dense(names), timeout=timeout)
        to_the_end(partial(parameters.load, read, names))
