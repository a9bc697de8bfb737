"""Changes that a script makes to the weights itself."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from torch import Tensor, nn

import paceline
from paceline import _unsaved
from paceline._errors import InvalidArgument
from paceline.torch._author import Author
from paceline.torch._intercept import unintercepted
from paceline.torch._inventory import outline
from paceline.torch._mirror import Mirror
from paceline.torch._row_gradients import Part
from paceline.torch._transfer import to_host

# A step compares what it trains. The whole model is compared after 1, 2, 4... steps, up to this.
_STEPS_BETWEEN_AUDITS = 256


class Edits:
    """Writes them to the job where that is clearly meant, and refuses them otherwise.

    A write discards what all workers have learnt, and a restarted worker runs its script's start
    again. So it is meant only before the job has trained, or in load_state_dict() by a worker that
    has trained, or in editing().
    """

    def __init__(self, mirror: Mirror, worker: paceline.Worker, rank: int | None) -> None:
        self._mirror, self.worker = mirror, worker
        self._author = Author(mirror.entries, worker, rank)
        self._outline, self._steps = outline(mirror.model), 0
        self._editing, self._has_refused = 0, False
        self._loading: nn.Module | None = None  # The module whose load_state_dict() was called.
        self._loaded_while_frozen = False
        if mirror.buffers.all or mirror.entries.all:
            mirror.add_hook(mirror.model.register_forward_hook, lambda *_: self._save_buffers())
        for module in mirror.model.modules():
            mirror.add_hook(module.register_load_state_dict_pre_hook, self._before_load)
            mirror.add_hook(module.register_load_state_dict_post_hook, self._after_load)
        _unsaved.watch(self)

    @contextmanager
    def editing(self) -> Iterator[None]:
        self._mirror.show_saved()
        self._editing += 1
        try:
            yield
        finally:
            self._editing -= 1
        self._write()

    @contextmanager
    def frozen(self, timeout: float | None, averaged: bool) -> Iterator[None]:
        """Weights that are loaded for validation, and then put back, never reach the job."""
        with self._mirror.frozen(timeout), self._mirror.averaged(averaged, timeout):
            yield
            if self._loaded_while_frozen:
                self._loaded_while_frozen = False
                self._write_loaded()

    def before_loop(self) -> None:
        self._write_if_new()
        self._audit()
        self._author.begin_loop()
        self._steps = 0

    def before_step(self) -> None:
        self._author.begin_step()
        self._refuse(moving_only=True)

    def before_push(self, step: paceline.Step) -> list[Part]:
        """What the step must push besides gradients and means. note_push() follows if it does."""
        self._steps += 1
        is_due = self._steps.bit_count() == 1 or self._steps % _STEPS_BETWEEN_AUDITS == 0
        if is_due:
            self._audit()
        else:
            self._refuse(moving_only=True)
        return self._author.parts(step, thorough=is_due)

    def note_push(self, ticket: paceline.Ticket) -> None:
        self._author.note_push(ticket)

    def after_loop(self, timeout: float | None) -> None:
        self._save_buffers(timeout, thorough=True)
        self._audit()

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        """The worker is leaving, or the job is about to be saved."""
        if is_leaving and self._has_refused:  # The script knows.
            return
        if not (self._mirror.released or self._mirror.is_frozen or self._editing):
            self._write_if_new()
            self._save_buffers(timeout, thorough=True)
            self._refuse(moving_only=False)

    def _write_if_new(self) -> None:
        if self._edited() and self._job_is_new():
            self._write()

    def _save_buffers(self, timeout: float | None = None, thorough: bool = False) -> None:
        """What no step has pushed, as after an overflow or update_bn()."""
        mirror = self._mirror
        if mirror.step is not None or mirror.ticket is None or mirror.is_frozen or self._editing:
            return
        if changed := mirror.buffers.changed(mirror.buffers.all):
            self.worker.assign(_on_host(changed), timeout=timeout)
            mirror.buffers.mark_synced(changed)
        if self._author.settle(thorough, timeout) or changed:
            mirror.note_write()

    def _audit(self) -> None:
        """Refuses any change to the state_dict() that the job would lose."""
        with unintercepted():
            now = outline(self._mirror.model)
        if differing := sorted({name for name, _ in now.items() ^ self._outline.items()}):
            raise InvalidArgument(
                f"{differing} were added, removed or replaced since the optimizer was made, which "
                "the job does not see. Do that first, or make a new optimizer with strict=False"
            )
        self._refuse(moving_only=False)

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
        if not prefix or module is self._mirror.model:
            self._loading = module
            self._mirror.update_if_outdated()

    def _after_load(self, module: nn.Module, *_: object) -> None:
        if module is not self._loading or self._editing:
            return
        self._loading = None
        if self._mirror.is_frozen:
            self._loaded_while_frozen = True
        else:
            self._write_loaded()

    def _write_loaded(self) -> None:
        self._write(may_overwrite=self._mirror.ticket is not None or self._job_is_new())

    def _write(self, may_overwrite: bool = True) -> None:
        mirror = self._mirror
        parameters = mirror.changed_parameters()
        buffers = mirror.buffers.changed(mirror.buffers.all)
        entries = mirror.entries.changed(thorough=True)
        values = _on_host(parameters | buffers)
        for weight in mirror.stand_ins:
            edits = weight.take_edits().items()
            values |= {table: (ids.numpy(), rows.numpy()) for table, (ids, rows) in edits}
        if not values and not entries:
            return
        if not may_overwrite:
            mirror.refresh()
            raise InvalidArgument(
                "the job has trained, and has other weights than these. To resume it, load "
                "nothing, or load before making the optimizer. To take the job back to these "
                "weights, load them in `with optimizer.editing():`"
            )
        self._author.overwrite(entries)
        if values:
            self.worker.assign(values)
        mirror.parameters.mark_synced(parameters)
        mirror.buffers.mark_synced(buffers)
        mirror.note_write()

    def _edited(self, moving_only: bool = False) -> list[str]:
        tables = [repr(weight) for weight in self._mirror.stand_ins if weight.is_edited()]
        return [*self._mirror.changed_parameters(moving_only), *tables]

    def _job_is_new(self) -> bool:
        return self._mirror.observer.read({}).clock == 0


def _on_host(tensors: dict[str, Tensor]) -> dict[str, Any]:
    return dict(zip(tensors, to_host(list(tensors.values())), strict=True))
