"""Keeps expiry away from rows that are in use but get no gradient."""

import numpy as np
import torch
from torch import nn

import paceline
from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline.torch._groups import Groups
from paceline.torch._intercept import unintercepted
from paceline.torch._row_gradients import Part
from paceline.torch._stand_in import StandIn


class Expiry:
    def __init__(self, model: nn.Module, worker: paceline.Worker, groups: Groups) -> None:
        self._model, self._worker, self._groups = model, worker, groups
        self._expiring: dict[str, StandIn] = {}
        self._paddings: list[Part] = []

    def scan(self) -> None:
        """Asks the job, since `paceline table set` may have changed what the script declared."""
        stored = self._worker.tables()
        self._expiring, self._paddings = {}, []
        for module in self._model.modules():
            weight, padding = module._parameters.get("weight"), vars(module).get("padding_idx")
            if not isinstance(weight, StandIn):
                continue
            for table, dim in weight.tables.dims.items():
                if table not in stored or not stored[table].expire_after:
                    continue
                self._expiring[table] = weight
                if padding is not None:
                    ids = Packed.of([table], [np.array([padding])])
                    self._paddings.append(Part(ids, torch.zeros(dim)))

    def keep_alive(self) -> list[Part]:
        """For each push: a zero gradient for the padding rows, which would else become random."""
        if self._frozen():
            self.scan()
            if frozen := self._frozen():
                raise InvalidArgument(
                    f"{frozen[0]} is not being trained, so all of its rows would expire. Give it "
                    f"no expire_after, or call paceline.set_table({frozen[0]!r}, expire_after=None)"
                )
        return self._paddings

    def _frozen(self) -> list[str]:
        with unintercepted():
            return [
                table
                for table, weight in self._expiring.items()
                if not (weight.requires_grad and self._groups.has(weight))
            ]
