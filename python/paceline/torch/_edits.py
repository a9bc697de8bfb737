"""Changes that a script makes to the weights itself."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

from torch import Tensor, nn

import paceline
from paceline._errors import InvalidArgument
from paceline.torch._mirror import Mirror
from paceline.torch._transfer import to_host


class Edits:
    """Writes them to the job where that is clearly meant, and refuses them otherwise.

    A write discards what all workers have learnt, and a restarted worker runs its script's start
    again. So it is meant only before the job has trained, or in load_state_dict() by a worker that
    has trained, or in editing().
    """

    def __init__(self, mirror: Mirror, worker: paceline.Worker) -> None:
        self._mirror, self._worker = mirror, worker
        self._editing = 0
        self._loading: nn.Module | None = None  # The module whose load_state_dict() was called.
        self._loaded_while_frozen = False
        if mirror.buffers.all:
            mirror.add_hook(mirror.model.register_forward_hook, lambda *_: self.save_buffers())
        for module in mirror.model.modules():
            before = partial(self._before_load, module)
            mirror.add_hook(module._register_load_state_dict_pre_hook, before)
            mirror.add_hook(module.register_load_state_dict_post_hook, self._after_load)

    @contextmanager
    def editing(self) -> Iterator[None]:
        self._mirror.update_if_outdated()
        self._editing += 1
        try:
            yield
        finally:
            self._editing -= 1
        self._write()

    @contextmanager
    def frozen(self, timeout: float | None) -> Iterator[None]:
        """Weights that are loaded for validation, and then put back, never reach the job."""
        with self._mirror.frozen(timeout):
            yield
            if self._loaded_while_frozen:
                self._loaded_while_frozen = False
                self._write_loaded()

    def before_loop(self) -> None:
        if self._edited() and self._job_is_new():
            self._write()
        self.refuse()

    def save_buffers(self, timeout: float | None = None) -> None:
        """Statistics that no step has pushed, as after an overflow or update_bn()."""
        mirror = self._mirror
        if mirror.step is not None or mirror.ticket is None or mirror.is_frozen:
            return
        if changed := mirror.buffers.changed(mirror.buffers.moving):
            mirror.buffers.require_storable(changed)
            self._worker.assign(_on_host(changed), timeout=timeout)
            mirror.buffers.mark_synced(changed)
            mirror.note_write()

    def refuse(self, moving_only: bool = False) -> None:
        if edited := self._edited(moving_only):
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
        mirror.buffers.require_storable(buffers)
        values = _on_host(parameters | buffers)
        for weight in mirror.stand_ins:
            edits = weight.take_edits().items()
            values |= {table: (ids.numpy(), rows.numpy()) for table, (ids, rows) in edits}
        if not values:
            return
        if not may_overwrite:
            mirror.refresh()
            raise InvalidArgument(
                "the job has trained, and has other weights than these. To resume it, load "
                "nothing, or load before making the optimizer. To take the job back to these "
                "weights, load them in `with optimizer.editing():`"
            )
        self._worker.assign(values)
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
