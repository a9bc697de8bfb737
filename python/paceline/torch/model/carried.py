"""The buffers that are saved with a step: BatchNorm's statistics, and those in buffers=."""

from collections.abc import Mapping
from typing import Literal, NamedTuple

import torch
from torch import Tensor

from paceline.torch.model.counts import require_exact, require_small_step
from paceline.torch.model.dense import Dense
from paceline.torch.model.inventory import Merge
from paceline.torch.tables.devices import on_host
from paceline.torch.tables.intercept import outside_modes, plain


class Progress(NamedTuple):
    """What a step has done to the buffers so far."""

    values: dict[str, Tensor]
    as_read: dict[str, Tensor]
    kept: dict[str, Tensor]


class Carried:
    def __init__(self, dense: Dense, merges: Mapping[str, Merge | Literal["statistic"]]) -> None:
        self._dense, self._merges, self.names = dense, merges, list(merges)
        self._kept: dict[str, Tensor] = {}

    def pushed(self, examples: int, workers: int) -> dict[str, Tensor]:
        """For a mean the values, weighted by the examples. For a sum the step's change."""
        dense, found = self._dense, {}
        names = self._in_use()
        with plain(), torch.no_grad():
            dense.require_same_shapes(names)
            for name, now in zip(names, on_host(dense.tensors(names)), strict=True):
                if self._merges[name] != "statistic":
                    require_exact(name, now)
                if self._merges[name] == "sum":
                    found[name] = now.float() - on_host([dense.as_read[name]])[0].float()
                    found[name] = found[name].nan_to_num(0, 0, 0)
                    if not now.is_floating_point():
                        require_small_step(name, found[name], workers)
                else:
                    found[name] = now.float() * examples
        # What an overflow has spoilt is left out, and the next step reads the job's values.
        return {name: it.flatten() for name, it in found.items() if it.isfinite().all()}

    def _in_use(self) -> list[str]:
        """A value that came out as it was still counts in a mean, unless its layer is at rest."""
        slots, changed = self._dense.buffers, self._dense.changed(self._merges)
        active = {id(slots[name].module) for name in changed}
        return [
            name
            for name, merge in self._merges.items()
            if name in changed or merge == "mean" or id(slots[name].module) in active
        ]

    def keep(self) -> None:
        self._kept = self._changes()

    def undo(self) -> None:
        """Back to the last keep() of this step, or to the values that were read."""
        as_read = self._dense.as_read
        read = {name: as_read[name] for name in self._dense.changed(self.names)}
        self._dense.write(read | self._kept, quietly=True)

    def end_step(self) -> Progress:
        """Its changes are in its push, or are undone with it. So they are no change by hand."""
        values, as_read = self._changes(), self._dense.as_read
        progress = Progress(values, {it: as_read[it] for it in values | self._kept}, self._kept)
        as_read |= values
        self._kept = {}
        return progress

    def resume(self, progress: Progress) -> None:
        """For a step that was only put aside. A sum goes on from what the step had read."""
        self._dense.write(progress.as_read | progress.values, quietly=True)
        self._dense.as_read |= progress.as_read
        self._kept = progress.kept

    def _changes(self) -> dict[str, Tensor]:
        changed = self._dense.changed(self.names)
        with plain(), outside_modes():
            copies = (it.detach().clone() for it in self._dense.tensors(changed))
            return dict(zip(changed, copies, strict=True))
