"""Keeps expiry away from rows that are in use but get no gradient."""

from collections.abc import Collection

import numpy as np
from torch import Tensor, nn

import paceline
from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline.torch.tables.devices import to_host
from paceline.torch.tables.gradient import Part
from paceline.torch.tables.intercept import plain
from paceline.torch.tables.table import Table, table_of


def padding_atoms(model: nn.Module, table: str, weight: Tensor) -> list[Atom]:
    """The model's own padding rows, for a table that nobody has kept alive for a while."""
    owners = (it for it in model.modules() if it._parameters.get("weight") is weight)
    paddings = {vars(it).get("padding_idx") for it in owners}
    keys = np.array([it % 2**64 for it in paddings if it is not None], np.uint64).view(np.int64)
    if not len(keys):
        return []
    if isinstance(weight, Table):
        own = table if weight.rows.count is None else weight.rows.only
        return [(table, (keys, weight.rows.at(own, keys)))]
    return [(table, (keys, to_host([weight.detach()[keys.tolist()]])[0]))]


class Expiry:
    def __init__(self, model: nn.Module, worker: paceline.Worker) -> None:
        self._model, self._worker = model, worker
        self._expiring: dict[str, Table] = {}
        self._paddings: list[tuple[str, int]] = []
        self._epoch = worker._catalog.epoch()  # It rises with each `table set`.

    def scan(self, timeout: float | None) -> None:
        """Asks the job, since `paceline table set` may have changed what the script declared."""
        epoch = self._worker._catalog.epoch()
        stored = self._worker.tables(timeout=timeout)
        self._epoch, self._expiring, self._paddings = epoch, {}, []
        for module in self._model.modules():
            weight, padding = table_of(module), vars(module).get("padding_idx")
            if weight is None:
                continue
            for table in weight.rows.dims:
                if table in stored and stored[table].expire_after:
                    self._expiring[table] = weight
                    self._paddings += [] if padding is None else [(table, padding)]

    def keep_alive(self, trained: Collection[str], timeout: float | None) -> list[Part]:
        """For each push: a zero gradient for the padding rows, which would else become random."""
        if self._worker._catalog.epoch() != self._epoch or self._frozen(trained):
            self.scan(timeout)
            if frozen := self._frozen(trained):
                raise InvalidArgument(
                    f"{frozen[0]} is not being trained, so all of its rows would expire. Give it "
                    f"no expire_after, or call paceline.set_table({frozen[0]!r}, expire_after=None)"
                )
        return [self._zeros(table, padding) for table, padding in self._paddings]

    def _zeros(self, table: str, key: int) -> Part:
        weight = self._expiring[table]
        keys = np.array([key % 2**64], np.uint64).view(np.int64)
        return Part(table, keys, weight.new_zeros(1, weight.rows.dims[table]))

    def _frozen(self, trained: Collection[str]) -> list[str]:
        with plain():
            expiring = self._expiring.items()
            return [name for name, it in expiring if not (it.requires_grad and name in trained)]
